"""Consensus with a quorum by site and untrusted restarts."""
