"""The disk and the clock, which a simulation replaces, and errors, logs and process settings."""
