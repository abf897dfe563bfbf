"""Three centers deploy real processes, each from its own directory and with its own CA."""

import contextlib
import itertools
import json
import os
import shutil
import signal

import pytest

from skyledger.config.cluster import ClusterConfig, SiteConfig, WorkerGroup, write_cluster
from skyledger.testbed.ports import reserve_address
from tests.deploy.polling import wait_until
from tests.end_to_end.commands import runs_cluster
from tests.testbed.process_table import assert_session_ends

HOSTS = {"lyra": "127.0.0.1", "westhaven": "127.0.0.2", "northmoor": "127.0.0.3"}
CAMPAIGN = """
name = "centers"
exposures.synthetic = { count = 1, seed = 1, ra = [0, 1], dec = [0, 1] }
[pipeline]
version = "1"
image = { function = "site_pipeline:calibrate", outputs = ["image"] }
patch = { function = "site_pipeline:stack", inputs = ["image"], outputs = ["catalog"], publish = ["catalog"] }
"""
PIPELINE = """
import pathlib, time
pathlib.Path(__file__).with_name("imported").touch()
def calibrate(job): time.sleep(0.2); return {"image": b""}
def stack(job): time.sleep(0.2)
"""


class Centers:
    def __init__(self, directory, run_command, stack):
        self.directory = directory
        self._run_command = run_command
        self._stack = stack

    def run(self, machine, *arguments):
        cluster_path = self.directory / machine / "cluster.toml"
        return json.loads(self._run_command(*arguments, "--json", "--cluster", cluster_path).stdout)

    def reserve_address(self, host):
        return self._stack.enter_context(reserve_address()).replace("127.0.0.1", host)

    def start_machine(self, machine, host):
        self._stack.callback(self.run, machine, "cluster", "down", "--timeout=0")
        return self.run(machine, "cluster", "up", "--host", host)

    def list_problems(self):
        return self.run("lyra", "cluster", "check", "--samples=0")["problems"]

    def read_log(self, machine, name):
        return (self.directory / machine / f"data/logs/{name}.log").read_text()


@pytest.fixture
def centers(tmp_path, run_command):
    with contextlib.ExitStack() as stack:
        centers = Centers(tmp_path, run_command, stack)
        addresses = {site: [centers.reserve_address(host) for _ in range(5)] for site, host in HOSTS.items()}
        for center in HOSTS:
            allowed_pipelines = () if center == "northmoor" else ("site_pipeline",)
            sites = {
                site: SiteConfig(
                    registry=addresses[site][:3],
                    stores=addresses[site][3:],
                    allowed_pipelines=allowed_pipelines,
                    pipeline_path=".",
                    workers=() if site == "lyra" else (WorkerGroup(host, processes=1),),
                )
                for site, host in HOSTS.items()
            }
            (tmp_path / center).mkdir()
            (tmp_path / center / "site_pipeline.py").write_text(PIPELINE)
            write_cluster(ClusterConfig(sites), tmp_path / center / "cluster.toml")
            centers.run(center, "cluster", "init", "--site", center)
        for source, target in itertools.permutations(HOSTS, 2):
            (directory := tmp_path / target / "certificates" / source).mkdir()
            shutil.copy(tmp_path / source / "certificates" / source / "ca.crt", directory)
        yield centers


@pytest.mark.slow
@runs_cluster
def test_centers_deploy_repair_and_stop_a_cluster(centers, monkeypatch):
    machines = {"northmoor": centers.start_machine("northmoor", HOSTS["northmoor"])}
    wait_until(lambda: any("to form a new cluster" in each["message"] for each in centers.list_problems()))
    with monkeypatch.context() as patches:
        patches.setattr(
            "skyledger.net.leader.RETRY_DELAY_S", 60
        )  # Exceeds the timeout, so nothing is retried.
        (campaign_path := centers.directory / "early.toml").write_text(
            CAMPAIGN.split("[pipeline]")[0] + "[pipeline.synthetic]"
        )
        assert "to form a new cluster" in centers.run("northmoor", "submit", campaign_path)["error"]
    machines |= {site: centers.start_machine(site, HOSTS[site]) for site in ("lyra", "westhaven")}
    wait_until(lambda: not centers.list_problems())
    assert centers.start_machine("lyra", HOSTS["lyra"]) == machines["lyra"] | {"was_running": True}

    check_crashed_process_is_restarted(centers, machines["lyra"]["processes"][-1]["pid"])
    check_only_a_sites_own_file_allows_a_pipeline(centers)
    check_replacement_starts_blank(centers, machines["westhaven"]["pid"])

    assert len(centers.run("lyra", "cluster", "down")["stopped"]) == 5
    assert_session_ends(machines["lyra"]["pid"])
    assert centers.run("lyra", "cluster", "down") == {"stopped": []}
    assert centers.start_machine("northmoor", HOSTS["northmoor"])["was_running"]


def check_crashed_process_is_restarted(centers, pid):
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: centers.start_machine("lyra", HOSTS["lyra"])["processes"][-1]["exit_count"] == 1)
    wait_until(lambda: not centers.list_problems())


def check_only_a_sites_own_file_allows_a_pipeline(centers):
    (campaign_path := centers.directory / "lyra/campaign.toml").write_text(CAMPAIGN)
    wait_until(lambda: centers.run("lyra", "submit", campaign_path).get("exit_code") != 1)
    wait_until((centers.directory / "westhaven/imported").exists)
    wait_until(lambda: "allowed_pipelines" in centers.read_log("northmoor", "northmoor-worker-127.0.0.3-0"))
    assert not (centers.directory / "northmoor/imported").exists()


def check_replacement_starts_blank(centers, supervisor_pid):
    name, address = "westhaven-registry-1", centers.reserve_address("127.0.0.4")
    arguments = ["cluster", "replace-node", name, "--address", address]
    assert "still answers" in centers.run("westhaven", "cluster", "replace-node", name)["error"]
    assert "still answers" in centers.run("westhaven", *arguments)["error"]
    os.kill(supervisor_pid, signal.SIGKILL)
    assert_session_ends(supervisor_pid)
    old_cluster_text = (centers.directory / "westhaven/cluster.toml").read_text()
    for site in HOSTS:
        assert centers.run(site, *arguments)["is_changed"]
    assert not centers.run("lyra", *arguments)["is_changed"]
    ignore_data = shutil.ignore_patterns("data")
    shutil.copytree(centers.directory / "westhaven", centers.directory / "spare", ignore=ignore_data)
    centers.start_machine("spare", "127.0.0.4")
    wait_until(lambda: "starting blank" in centers.read_log("spare", name))
    # The ledger's leader has not restarted, and replicates the campaign to the new address.
    ledger_directory = centers.directory / "spare/data" / name / "ledger"
    wait_until(lambda: any(b"centers" in path.read_bytes() for path in ledger_directory.glob("*.segment")))
    # A copy of the file that lacks this replacement does not repeat its incarnation.
    (centers.directory / "westhaven/cluster.toml").write_text(old_cluster_text)
    assert centers.run("westhaven", "cluster", "replace-node", name)["incarnation"] == 2
