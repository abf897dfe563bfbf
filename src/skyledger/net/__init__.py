"""Authenticated RPC between nodes."""
