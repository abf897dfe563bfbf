"""Wiring of one process: a registry node, a store or a worker."""
