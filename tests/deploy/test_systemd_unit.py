"""The manual's systemd unit survives a boot in which the network or the data volume is late."""

import configparser
import re
import shlex
from pathlib import Path


def test_unit_waits_for_the_network_and_its_volume_and_never_gives_up():
    (text,) = re.findall(
        r"```ini\n(.*?)```", (Path(__file__).parents[2] / "docs/deployment.md").read_text(), re.S
    )
    (unit := configparser.ConfigParser()).read_string(text)
    arguments = shlex.split(unit["Service"]["ExecStart"])
    assert "network-online.target" in set(unit["Unit"]["Wants"].split()) & set(unit["Unit"]["After"].split())
    assert unit["Unit"]["RequiresMountsFor"] == arguments[arguments.index("--data-directory") + 1]
    assert unit["Unit"]["StartLimitIntervalSec"] == "0" and int(unit["Service"]["RestartSec"]) >= 1
    assert "--host" in arguments and unit["Install"]["WantedBy"]
