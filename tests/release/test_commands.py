import contextlib
import json

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from skyledger.api import connection
from skyledger.cli.main import main


@pytest.fixture
def run_command(campaign, monkeypatch, capsys):
    monkeypatch.setattr(connection, "open_operator", lambda *_: contextlib.nullcontext(campaign))

    def run_main(*arguments):
        with pytest.raises(SystemExit) as raised:
            main([str(argument) for argument in arguments])
        output = capsys.readouterr().out
        return raised.value.code, json.loads(output) if "--json" in arguments else output

    return run_main


@pytest.mark.slow
def test_check_publish_export_and_verify(run_command, tmp_path):
    directory = tmp_path / "release"
    assert run_command("release", "export", "--output", directory)[0] == 1
    exit_code, checked = run_command("release", "check", "--json")
    assert (exit_code, checked["campaign"], checked["reasons"]) == (0, "dr1", [])
    _, published = run_command("release", "publish", "--json")
    _, summary = run_command("release", "export", "--output", directory, "--json")
    verified = run_command("verify", directory, "--root-digest", published["root_digest"], "--json")
    assert verified == (0, {"problems": [], "summary": summary})
    for name in ("excluded_job_count", "catalog_row_count", "dropped_row_count"):
        assert checked[name] == summary[name] > 0
    assert summary["dropped_row_count"] == len(pq.read_table(directory / "catalog/dataset")["patch"].unique())
    assert "756 image jobs" in run_command("verify", directory)[1]


@pytest.mark.parametrize("command", ["check", "publish"])
def test_refusal_exits_with_3(run_command, campaign, command):
    campaign.blocks[0] = replace(campaign.blocks[0], seal=None)
    exit_code, output = run_command("release", command, "--json")
    assert (exit_code, output["reasons"]) == (3, ["block 0 is not accepted"])


@pytest.mark.parametrize("name", ["plan.bin", "plan.bin\udcff"], ids=["changed", "undecodable name"])
def test_failed_verification_exits_with_1(run_command, release_copy, name):
    (release_copy / name).write_bytes(b"")
    exit_code, output = run_command("verify", release_copy)
    assert exit_code == 1
    assert "plan.bin" in output


def test_bad_verify_arguments_exit_with_2(run_command, intact_release):
    assert run_command("verify", intact_release / "absent")[0] == 2
    assert run_command("verify", intact_release, "--root-digest", "abc")[0] == 2


def test_problems_escape_the_paths_in_sha256sums(run_command, release_copy):
    with (release_copy / "SHA256SUMS").open("ab") as file:
        file.write(b"0" * 64 + b"  \x1b[2J\xff\n")
    assert r"\x1b[2J\udcff" in run_command("verify", release_copy)[1]
    assert len(run_command("verify", release_copy, "--json")[1]["problems"]) == 1


def test_trace_refuses_the_release_of_another_campaign(run_command, intact_release):
    arguments = ("trace", "--release", intact_release, "--exposure", 11, "--campaign")
    assert [run_command(*arguments, name)[0] for name in ("dr1", "dr2")] == [0, 2]
