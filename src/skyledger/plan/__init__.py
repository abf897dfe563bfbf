"""Exposure tables, geometry, shards and blocks."""
