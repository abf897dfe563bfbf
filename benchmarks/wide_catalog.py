"""Times small cone searches on an export with many columns, and compares their ids with brute force."""

import argparse
from pathlib import Path

import uvloop

from benchmarks.cone_search import add_reader_options, check_replies, measure_case
from skyledger.plan.plan import decode_plan


async def run_benchmark(options: argparse.Namespace) -> None:
    plan = decode_plan((options.release / "plan.bin").read_bytes())
    for query in options.queries:
        replies = await measure_case(query, [str(options.release)], plan, options, query=f"{query}&")
        check_replies(replies, options.release, options.arcseconds / 3600)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("release", type=Path, help="an export, such as that of benchmarks/wide/scenario.toml")
    add(
        "--queries", nargs="+", default=["VERB=1", "COLUMNS=c2,c333,c904", "VERB=2"], help="column selections"
    )
    add_reader_options(parser)
    parser.set_defaults(cones=3000, arcseconds=5, cache_mib=512)
    uvloop.run(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
