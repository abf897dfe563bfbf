"""Replicated content-addressed files."""
