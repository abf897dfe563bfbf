"""Copies files between stores, within a site and across sites."""
