"""Prints the exposure table of 2MASS Atlas images. Usage: list_exposures.py IMAGE... > exposures.csv"""

import csv
import hashlib
import sys
from pathlib import Path

from astropy.io import fits

if __name__ == "__main__":
    writer = csv.writer(sys.stdout)
    writer.writerow(["id", "ra", "dec", "band", "path", "sha256"])
    for path in map(Path, sys.argv[1:]):
        header = fits.getheader(path)  # The reference pixel of an Atlas image is its centre.
        exposure_id, digest = path.name.partition(".")[0], hashlib.sha256(path.read_bytes()).hexdigest()
        writer.writerow(
            [exposure_id, header["CRVAL1"], header["CRVAL2"], header["FILTER"], path.resolve(), digest]
        )
