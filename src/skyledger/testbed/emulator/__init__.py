"""The link emulator: an HTTP CONNECT proxy that delays, caps, cuts and resets traffic between two sites."""
