"""The public job API and the built-in synthetic pipeline."""
