"""Ownership, acceptance and the global view, shared by all sites."""
