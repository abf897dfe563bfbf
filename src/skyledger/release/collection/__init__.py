"""The HATS collection of a release, which derives from its leaves and their index."""
