"""Messages and RPC methods between nodes."""
