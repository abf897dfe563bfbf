"""Text that goes into messages."""


def truncate_text(text: str, max_length: int) -> str:
    """Also replace lone surrogates, which a quoted file name may contain and UTF-8 cannot encode."""
    return text[:max_length].encode(errors="replace").decode()


def format_type_name(value: object) -> str:
    """Include the module, because libraries share class names: astropy and pyarrow both have a `Table`."""
    value_type = type(value)
    return f"{value_type.__module__}.{value_type.__qualname__}".removeprefix("builtins.")
