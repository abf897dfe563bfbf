"""The digest of the software that a stage uses besides its own code (R18.1)."""
