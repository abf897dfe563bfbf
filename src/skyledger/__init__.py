"""Reprocess a sky survey across three computing centers into one verifiable catalog."""
