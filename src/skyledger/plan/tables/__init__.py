"""Reads exposure tables and camera corner tables from the files that surveys publish."""
