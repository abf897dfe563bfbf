"""Runs a real cluster until it has published dr1 and done part of dr2, and archives its directories.

In the cluster `function`, dr1 supersedes dr0, dr2 reuses dr1, and Lyra has a shared filesystem.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np
from pyroaring import BitMap

from skyledger.config.cluster import ClusterConfig, SiteConfig, WorkerGroup, write_cluster
from skyledger.formats.rows_header import decode_rows, get_record_dtype
from skyledger.protocol.work import Completion
from skyledger.raft.directory import GroupDirectory
from skyledger.raft.frames import read_payloads
from skyledger.raft.recovery import recover_log
from skyledger.registry.entries import ENTRY_CODEC
from skyledger.registry.machine import RegistryMachine
from skyledger.system.disk import LocalDisk
from skyledger.testbed.ports import LOOPBACK_HOST, reserve_address

SITES = ("lyra", "westhaven", "northmoor")
CAMPAIGNS_DIRECTORY = Path(__file__).with_name("campaigns")
ENVIRONMENT = os.environ | {"SKYLEDGER_OPERATOR": "operator", "PYTHONDONTWRITEBYTECODE": "1"}
UNARCHIVED_PATHS = {"./certificates", "./seeds", "./initialized", "./data/logs", "./cache"}
CLUSTER_LINK = Path("/tmp/skyledger-golden")  # Logs record the absolute paths of storage and external inputs.
CAMPAIGN_KEYS = {
    "function": {
        "dr0": ['exposures.path = "function_visits.csv"', "policy.max_attempts = 2"],
        "dr1": [
            'reuse_from = "dr0"',
            "rerun = [{ exposure = 2 }]",
            'exposures.path = "function_visits.csv"',
            'policy = { max_attempts = 2, on_exhausted = "exclude", max_excluded_fraction = 0.5 }',
        ],
        "dr2": [
            'reuse_from = "dr1"',
            'exposures.path = "function_more_visits.csv"',
            "policy.max_attempts = 2",
        ],
    },
    "synthetic": {"dr1": [], "dr2": []},
}


def write_stopped_cluster(name, output_directory):
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        for path in CAMPAIGNS_DIRECTORY.glob(f"{name}_*"):
            shutil.copy(path, directory)
        for campaign, keys in CAMPAIGN_KEYS[name].items():
            text = (CAMPAIGNS_DIRECTORY / f"{name}.toml").read_text()
            Path(f"{campaign}.toml").write_text("\n".join([f'name = "{campaign}"', *keys, text]))
        has_successors = name == "function"
        with contextlib.ExitStack() as stack:
            if has_successors:
                CLUSTER_LINK.symlink_to(directory)
                stack.callback(CLUSTER_LINK.unlink)
                Path("storage").mkdir()
            write_cluster_file(stack)
            run_command("cluster", "init")
            stack.callback(run_command, "cluster", "down")
            run_command("cluster", "up")
            status = run_campaigns(has_successors)
        done_jobs = [job for site in SITES for job in list_done_jobs(site)]
        accepted_count = sum(job["is_accepted"] for job in done_jobs)
        print(f"{name}: {accepted_count} accepted, {len(done_jobs)} done, {status['total_job_count']} jobs")
        assert 0 < accepted_count < len(done_jobs) == status["done_job_count"] < status["total_job_count"]
        Path("done-jobs.json").write_text(json.dumps(done_jobs))
        with tarfile.open(output_directory / f"{name}.tar.xz", "w:xz") as archive:
            archive.add(".", filter=filter_member)


def write_cluster_file(stack):
    sites = {
        site: SiteConfig(
            registry=[stack.enter_context(reserve_address()) for _ in range(3)],
            stores=[stack.enter_context(reserve_address()) for _ in range(2)],
            allowed_pipelines=("function_pipeline",),
            pipeline_path=".",
            workers=(WorkerGroup(LOOPBACK_HOST, processes=1, slots=2),),
            storage=f"file://{CLUSTER_LINK}/storage" if site == "lyra" and Path("storage").exists() else None,
        )
        for site in SITES
    }
    write_cluster(ClusterConfig(sites), Path("cluster.toml"))


def run_command(*arguments):
    command = [sys.executable, "-m", "skyledger", *arguments, "--json"]
    environment = ENVIRONMENT | {"SKYLEDGER_CACHE": str(Path("cache").absolute())}
    return json.loads(subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE).stdout)


def run_campaigns(has_successors):
    """Return the last status. dr2 is running, and each site has paused itself."""
    run_command("cluster", "check", "--wait-seconds=60", "--samples=0")
    if has_successors:
        run_command("submit", "dr0.toml")
        wait_for_status(lambda status: status["state"] == "blocked")
        run_command("jobs", "exclude", "--exposure=3", "--detector=11", "--reason=bad readout")
    run_command("submit", "dr1.toml", *(["--supersede", "--discard-done=1000"] if has_successors else []))
    run_command("release", "publish", "--wait")
    run_command("release", "export", "--output=export")
    trace = run_command("trace", "--exposure=1", "--detector=94", "--release=export")
    patch_trace = run_command("trace", f"--patch={trace['patches'][0]['patch']}", "--release=export")
    Path("traces.json").write_text(json.dumps({"image": trace, "patch": patch_trace}))
    run_command("submit", "dr2.toml")
    wait_for_status(lambda status: status["accepted_job_count"] >= status["total_job_count"] / 10)
    if has_successors:
        wait_for_status(lambda status: sum(site["failed_job_count"] for site in status["sites"].values()) > 1)
    for site in SITES:
        run_command("pause", "--local", f"--site={site}")
    time.sleep(4)  # Leased jobs finish, and every replica receives them.
    return run_command("status")


def wait_for_status(predicate):
    while not predicate(run_command("status")):
        pass


def list_done_jobs(site):
    """Return the site's done jobs of dr2. `finished_at` identifies an attempt that was not reused."""
    disk = LocalDisk(Path(f"data/{site}-registry-0"))
    log, machine, jobs = recover_log(GroupDirectory(disk, "registry")), RegistryMachine(site), []
    assert log.snapshot.index == 0
    for index, item in enumerate(log.entries, 1):
        if item.nonces is not None or not (data := read_payloads(disk, [item.payload.content])[0]):
            continue
        verdict, entry = machine.apply(index, data), ENTRY_CODEC.decode(data)
        if isinstance(entry, Completion) and entry.campaign == "dr2" and not verdict.is_revoked:
            campaign = machine.ledger.campaigns["dr2"]
            stage = campaign.graph.get_stage(entry.block)
            dtype = get_record_dtype(campaign.pipeline, stage)
            if entry.reused:
                times = [None] * len(BitMap.deserialize(entry.jobs))
            else:
                times = np.frombuffer(decode_rows(entry.rows).records, dtype)["finished_at"].tolist()
            duplicates = BitMap.deserialize(verdict.duplicate_jobs)
            jobs += [
                {"block": entry.block, "job": job, "finished_at": finished_at}
                for job, finished_at in zip(BitMap.deserialize(entry.jobs), times, strict=True)
                if job not in duplicates
            ]
    records = machine.ledger.campaigns["dr2"].records
    return [job | {"is_accepted": records[job["block"]].seal is not None} for job in jobs]


def filter_member(member):
    member.uid, member.gid, member.uname, member.gname, member.mtime = 0, 0, "", "", 0
    return None if member.name in UNARCHIVED_PATHS else member
