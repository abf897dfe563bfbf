"""Raft with a quorum by site (R11) and restarts that do not trust the disk (R12)."""
