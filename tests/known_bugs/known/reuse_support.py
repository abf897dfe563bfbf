"""Runs a campaign and its successor, between which one file changes."""

import sys

from support import IS_CONTROL, Cluster, SetupError, log_message, run_check


def write_calibration(cluster, expression):
    """The image job returns the bytes of `expression`."""
    source = f'def calibrate_image(job):\n    return {{"image": {expression}}}\n'
    cluster.write_file("pipeline/calibration.py", source)


def run_successor(cluster, name, change_files, **tables):
    """Return the successor's fluxes, `reused_job_count` and `total_job_count`."""
    cluster.submit_campaign(f"{name}-1", **tables)
    cluster.export_release(f"{name}-1")
    if (fluxes := cluster.list_fluxes(f"{name}-1")) != [1.0]:
        raise SetupError(f"the first campaign has fluxes {fluxes}, expected [1.0]")
    change_files()
    submission = cluster.submit_campaign(f"{name}-2", top_level=f'reuse_from = "{name}-1"', **tables)
    reused_count = cluster.export_release(f"{name}-2")["reused_job_count"]
    return cluster.list_fluxes(f"{name}-2"), reused_count, submission["total_job_count"]


def run_variants(variants, expected):
    """Run the `variants` that options name, all of them with `--all`, and otherwise the first."""

    def check_variants():
        names = [name for name in variants if {f"--{name}", "--all"} & set(sys.argv)] or [
            next(iter(variants))
        ]
        results = {}
        with Cluster() as cluster:
            cluster.start_cluster()
            for name in names:
                cluster.write_exposures(6)
                results[name] = variants[name](cluster, name)
                log_message(name, "control" if IS_CONTROL else "", results[name])
        actual = "; ".join(f"{name}: {description}" for name, (_, description) in results.items())
        return all(is_correct for is_correct, _ in results.values()), expected, actual

    run_check(check_variants)
