"""Identifies the installed code."""

VERSION = "0.1.0"
