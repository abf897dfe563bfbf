"""Calls to registry leaders, with leader discovery and retries."""
