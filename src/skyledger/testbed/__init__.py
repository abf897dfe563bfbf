"""A whole cluster on one machine, with link emulation and fault injection."""
