"""Follows provenance from an object to its exposures, and from an exposure to its patches."""
