"""Times `skyledger run` of small campaigns, whose cost is the start of processes and the overhead of jobs.

It imports no part of skyledger, and runs the `skyledger` on PATH, so it can time an earlier build too.
"""

import argparse
import re
import resource
import subprocess
import tempfile
import time
from pathlib import Path

TUTORIAL_PATH = Path(__file__).parents[1] / "docs/tutorial.md"
ASTROPY_IMPORTS = "import astropy.coordinates, astropy.io.fits, astropy.table, astropy.wcs\n"
# `tutorial` has 3,262 jobs. The others have 261, and only `astropy_jobs` uses the library in each.
CASES = ("tutorial", "astropy_import", "astropy_jobs")


def write_campaign(case: str, directory: Path) -> None:
    text = TUTORIAL_PATH.read_text()
    table, source, campaign = (
        re.search(f"```{language}\n(.*?)```", text, re.DOTALL)[1] for language in ("csv", "python", "toml")
    )
    if case != "tutorial":
        table = "".join(table.splitlines(keepends=True)[:2])
        source, campaign = ASTROPY_IMPORTS + source, campaign + "\n[sky]\npatch_order = 7\n"
    if case == "astropy_jobs":
        source = re.sub(r"(?m)^def .*\n", r"\g<0>    astropy.io.fits.Header()\n", source)
    for name, contents in {"visits.csv": table, "my_pipeline.py": source, "campaign.toml": campaign}.items():
        (directory / name).write_text(contents)


def read_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    for case in parser.parse_args().cases:
        with tempfile.TemporaryDirectory() as directory:
            write_campaign(case, Path(directory))
            started_at, initial_cpu_s = time.monotonic(), read_child_cpu_seconds()
            command = ["skyledger", "run", "campaign.toml", "--output", "out"]
            subprocess.run(command, cwd=directory, check=True, capture_output=True)
            wall_s, cpu_s = time.monotonic() - started_at, read_child_cpu_seconds() - initial_cpu_s
            print(f"{case}: {wall_s:.1f} s, {cpu_s:.0f} CPU-s", flush=True)


if __name__ == "__main__":
    main()
