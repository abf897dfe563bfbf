"""Writes the golden files of a release. From a checkout of that release, with its own interpreter:

PYTHONPATH=. python tests/golden/generator tests/golden/version-N
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from clusters import write_stopped_cluster
from logs import write_logs

from skyledger.net.frames import FrameKind, encode_prefix


def write_wire_frames(path: Path) -> None:
    path.write_bytes(b"".join(encode_prefix(kind, kind << 32, b"name", 4) + b"body" for kind in FrameKind))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory.absolute()
    output_directory.mkdir()  # A release's files are never replaced.
    write_wire_frames(output_directory / "wire-frames.bin")
    with ProcessPoolExecutor() as pool:
        clusters = [
            pool.submit(write_stopped_cluster, name, output_directory) for name in ("function", "synthetic")
        ]
        write_logs(output_directory / "logs.msgpack.xz")
        for cluster in clusters:
            cluster.result()


if __name__ == "__main__":
    main()
