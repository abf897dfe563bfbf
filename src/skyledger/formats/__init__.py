"""Packs, rows, manifests and the HATS catalog."""
