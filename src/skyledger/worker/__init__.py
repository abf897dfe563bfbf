"""Pulls leases, runs jobs and reports their outcomes."""
