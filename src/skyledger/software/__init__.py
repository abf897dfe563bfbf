"""Records what each attempt reads, and decides from records alone what can be reused or published together.

The package uses only the standard library, so that a tracer starts quickly. See journal/observed-software.md.
"""
