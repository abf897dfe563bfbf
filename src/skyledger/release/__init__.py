"""Publication, export and verification of a release."""
