"""Serves published catalogs over HTTP, as HATS files and through IVOA Simple Cone Search."""
