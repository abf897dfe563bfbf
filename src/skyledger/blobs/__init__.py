"""Byte strings by key, on a local disk, a shared filesystem or S3."""
