"""Refuses the FITS columns that astropy misreads without a warning."""

import math
import re
from typing import Any

import numpy as np
from astropy.io import fits


def check_fits_columns(hdu: Any) -> None:
    """Call this before `hdu.data` is read. Raises `ValueError`."""
    for number, name in enumerate(hdu.columns.names, start=1):
        if isinstance(hdu, fits.BinTableHDU):
            _check_binary_column(hdu.header, number, name)
            _check_offset_integers(hdu, number, name)
        elif re.fullmatch(r"[FED]\d+\.0*[1-9]\d*", hdu.header[f"TFORM{number}"].strip()):
            texts = hdu.data.view(np.ndarray)[name]
            if any(re.search(rb"[1-9]", text) for text in texts[np.char.find(texts, b".") < 0]):
                raise ValueError(f"an implicit decimal point is not supported in column {name!r}")


def _check_offset_integers(hdu: Any, number: int, name: str) -> None:
    """astropy adds any TZERO but that of unsigned integers in float64."""
    offset, scale = hdu.header.get(f"TZERO{number}", 0), hdu.header.get(f"TSCAL{number}", 1)
    if scale == 1 and offset not in (0, 1 << 63) and re.match(r"\s*\d*[BIJK]", hdu.header[f"TFORM{number}"]):
        stored = hdu.data.view(np.ndarray)[name]
        stored = stored[stored != hdu.header.get(f"TNULL{number}")]
        if np.abs(stored.astype(float)).max(initial=0) + abs(offset) > 1 << 53:
            raise ValueError(
                f"TZERO{number} would round the integers of column {name!r}; store them unscaled"
            )


def _check_binary_column(header: Any, number: int, name: str) -> None:
    if not (match := re.match(r"\s*(\d*)([A-Z])", header[f"TFORM{number}"])):
        return
    repeat_count, type_code = int(match[1] or 1), match[2]
    if type_code in "PQ":
        if (header.get(f"TZERO{number}", 0), header.get(f"TSCAL{number}", 1)) != (0, 1):
            raise ValueError(f"TZERO and TSCAL are not supported in the variable-length column {name!r}")
    elif dimensions := header.get(f"TDIM{number}"):
        # astropy cuts text to TDIM, and shortens each row by what the last column leaves unused.
        is_misread = type_code == "A" or number == header["TFIELDS"]
        if is_misread and math.prod(map(int, re.findall(r"\d+", dimensions))) < repeat_count:
            raise ValueError(
                f"TDIM{number} = {dimensions} covers less than the {repeat_count} elements of "
                f"column {name!r}; remove or correct the keyword"
            )
