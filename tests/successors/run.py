"""Runs many random chains of successors: `python -m tests.successors.run --seeds 0:100 --processes 4`."""

import argparse
import multiprocessing
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tests.successors.chain import Chain


def run_seed(seed: int, successor_count: int) -> Counter:
    root = Path(tempfile.mkdtemp(prefix=f"successors-{seed}-"))
    chain = Chain(root, seed)
    try:
        chain.run_chain(successor_count)
    except Exception:
        print(f"seed {seed} failed in {root}", *chain.log, traceback.format_exc(), sep="\n  ", flush=True)
        return chain.counts + Counter({"failed seeds": 1})
    shutil.rmtree(root)
    print(f"seed {seed} passed", flush=True)
    return chain.counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0:10", help="START:STOP")
    parser.add_argument("--successors", type=int, default=8, help="The length of each chain.")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    seeds = range(*map(int, options.seeds.split(":")))
    with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as pool:
        counts = sum(pool.map(partial(run_seed, successor_count=options.successors), seeds), Counter())
    print(", ".join(f"{count} {name}" for name, count in {"seeds": len(seeds), **counts}.items()))
    sys.exit(bool(counts["failed seeds"]))


if __name__ == "__main__":
    main()
