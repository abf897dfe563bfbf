"""Interprets the columns of exposure tables and camera corner tables."""
