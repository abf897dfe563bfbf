"""Runs jobs in child processes: commands, and functions that have a timeout."""
