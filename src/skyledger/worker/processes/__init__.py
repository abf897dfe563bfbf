"""Runs jobs in child processes: commands, and every function that is not on the worker's event loop."""
