"""Backups of data directories and site storage, and their restoration."""
