"""Text that goes into messages."""


def truncate_text(text: str, max_length: int) -> str:
    """Also replace lone surrogates, which a quoted file name may contain and UTF-8 cannot encode."""
    return text[:max_length].encode(errors="replace").decode()
