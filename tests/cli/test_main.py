import functools
import json
import subprocess
import sys

import pytest
import typer

from skyledger.cli import cluster_init
from skyledger.cli.main import COMMANDS, build_app
from skyledger.system.errors import InputError, ReleaseRefusedError, SkyledgerError
from skyledger.system.version import VERSION


@pytest.mark.parametrize("command", COMMANDS)
def test_each_command_takes_json(run_command, command):
    result = run_command(*command.split(), "--json", "--help")
    assert (result.exit_code, result.stderr) == (0, "")


def test_numeric_options_reject_values_outside_their_range(run_command):
    checked_count, app = 0, typer.main.get_command(build_app())
    for words in map(str.split, COMMANDS):
        for option in functools.reduce(lambda group, word: group.commands[word], words, app).params:
            # These identifiers are checked against the plan, the catalog or the machine.
            is_identifier = option.opts[0] in ("--object", "--patch", "--detector", "--core")
            if option.type.name.startswith(("int", "float")) and not is_identifier:
                checked_count += 1
                too_large = [] if words == ["trace"] else [10**30]  # A page may have any size and offset.
                for value in ("nan", "inf", -1, *too_large):
                    result = run_command(*words, f"{option.opts[0]}={value}")
                    assert result.exit_code == 2 and "Invalid value" in result.stderr, (words, option, value)
    assert checked_count >= 18


@pytest.mark.parametrize(("timeout_s", "exit_code"), [(0, 0), (1e6, 0), (2**31 / 1000, 2)])
def test_stop_timeout_must_fit_a_socket_timeout(run_command, tmp_path, timeout_s, exit_code):
    result = run_command("cluster", "down", f"--cluster={tmp_path}/cluster.toml", f"--timeout={timeout_s}")
    assert result.exit_code == exit_code


def test_help_lists_all_commands(run_command):
    for key in COMMANDS:
        *group, command = key.split()
        assert command in run_command(*group, "--help").stdout


def test_version_is_printed(run_command):
    assert run_command("--version").stdout.startswith(f"skyledger {VERSION}+")


def test_unknown_command_is_bad_input(run_command):
    assert run_command("unknown").exit_code == 2


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (SkyledgerError("failure"), {"exit_code": 1}),
        (InputError("bad key"), {"exit_code": 2}),
        (
            ReleaseRefusedError(["a"], is_permanent=True),
            {"exit_code": 3, "reasons": ["a"], "is_permanent": True},
        ),
    ],
)
def test_error_becomes_a_message_and_an_exit_code(run_command, monkeypatch, error, expected):
    def raise_error(*_):
        raise error

    monkeypatch.setattr(cluster_init, "initialize_cluster", raise_error)
    assert run_command("cluster", "init") == (expected["exit_code"], "", f"error: {error}\n")
    assert json.loads(run_command("cluster", "init", "--json").stdout) == {"error": str(error), **expected}


def test_control_characters_in_an_error_are_escaped(run_command, tmp_path):
    result = run_command("status", "--cluster", tmp_path / "\x1b[2J")
    assert result.stderr == f"error: {tmp_path}/\\x1b[2J: No such file or directory\n"


def test_argument_that_is_not_utf8_is_bad_input(run_command, tmp_path):
    result = run_command("status", "--cluster", tmp_path / "\udcff", "--json")
    assert result.exit_code == 2 and "not valid UTF-8" in json.loads(result.stdout)["error"]


def test_data_directory_that_cannot_be_created_is_bad_input(run_command, cluster_path):
    options = ("--cluster", cluster_path, "--data-directory", cluster_path / "data")
    result = run_command("node", "store", "--name", "lyra-store-0", *options)
    assert result.exit_code == 2 and "--data-directory: cannot create" in result.stderr


def test_only_the_module_of_the_command_is_imported():
    code = "import sys, skyledger.cli.main as main; main.build_app('node'); print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "skyledger.cli.node" in modules
    assert not {"skyledger.cli.run", "pyarrow", "astropy", "cryptography"}.intersection(modules)


@pytest.mark.parametrize(
    ("commands", "slow_modules"),
    [
        (["status", "pause", "site drain", "cluster up"], {"numpy", "pyarrow"}),
        (["trace", "jobs why", "jobs get"], {"pyarrow", "astropy", "aiohttp"}),
    ],
)
def test_frequent_commands_import_no_slow_module(commands, slow_modules):
    calls = "; ".join(f"main.build_app(*{command.split()})" for command in commands)
    code = f"import sys, skyledger.cli.main as main, skyledger.net.transport; {calls}; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "skyledger.client.operator" in modules and not slow_modules.intersection(modules)
