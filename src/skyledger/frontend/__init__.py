"""Ends workers' connections on a store, and sends the registry leader only changes, in batches (R15)."""
