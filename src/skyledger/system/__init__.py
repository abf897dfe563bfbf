"""Disk, clock and task primitives that a simulation can replace."""
