"""Decisions about which jobs run where. Synchronous, with time as an argument."""
