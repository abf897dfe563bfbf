"""Reads exposure tables, camera tables and catalogs, with everything that their files declare."""
