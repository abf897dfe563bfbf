import itertools
from typing import NamedTuple

import pytest

from skyledger.cli.main import main
from skyledger.config.cluster import ClusterConfig, ProxyConfig, SiteConfig, write_cluster


class CommandResult(NamedTuple):
    exit_code: int
    stdout: str
    stderr: str


@pytest.fixture
def run_command(capsys):
    def run_main(*arguments):
        with pytest.raises(SystemExit) as raised:
            main([str(argument) for argument in arguments])
        return CommandResult(raised.value.code, *capsys.readouterr())

    return run_main


@pytest.fixture
def cluster_path(tmp_path):
    """A valid cluster file. No test connects to its addresses."""
    addresses = (f"127.0.0.1:{port}" for port in itertools.count(7000))
    sites = {
        site: SiteConfig(tuple(itertools.islice(addresses, 3)), tuple(itertools.islice(addresses, 2)))
        for site in ("lyra", "westhaven", "northmoor")
    }
    path = tmp_path / "cluster.toml"
    write_cluster(ClusterConfig(sites, (ProxyConfig(("lyra", "westhaven"), next(addresses)),)), path)
    return path
