"""`cluster backup` and `cluster restore` on the directories of a stopped cluster."""

import itertools
import json
import os
import shutil
import sys

import pytest
from msgspec.structs import replace

from skyledger.cli.main import main
from skyledger.config.cluster import Role, load_cluster, write_cluster
from skyledger.deploy.backup.archive import ArchiveHeader, write_archive
from skyledger.deploy.backup.trees import StorageTree, TreeEntry
from skyledger.node.directory import lock_data_directory
from skyledger.node.registry import initialize_registry
from skyledger.node.stamp import build_stamp, check_directory, read_stamp, write_stamp
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.software import derive_record_key
from skyledger.store.container import encode_prefix
from skyledger.store.layout import format_path
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import NodeRefusedError

CLUSTER_ID = "0123456789abcdef"
REGISTRY, STORE = "lyra-registry-0", "lyra-store-0"
NODE_OPTIONS = (f"--node={REGISTRY}", f"--node={STORE}")
KILLED_EXIT_CODE = 77


def read_files(directory, *, is_hidden=False):
    """Return the files below `directory`, either inside or outside its hidden entries."""
    paths = (path.relative_to(directory) for path in directory.rglob("*") if path.is_file())
    return {
        str(path): (directory / path).read_bytes()
        for path in paths
        if path.name != "lock" and any(part[0] == "." for part in path.parts) == is_hidden
    }


def write_file(path, data):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)


@pytest.fixture(autouse=True)
def cluster(cluster_path, tmp_path, monkeypatch):
    """Lyra has site storage. The working directory has the cluster file and `data/`."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(LocalDisk, "sync_filesystem", lambda _: None)  # It waits for other tests' files.
    cluster = load_cluster(cluster_path)
    cluster.sites["lyra"] = replace(cluster.sites["lyra"], storage=f"file://{tmp_path}/storage")
    write_cluster(cluster, cluster_path)
    for name, node in cluster.nodes.items():
        write_stamp(disk := LocalDisk(tmp_path / "data" / name), build_stamp(cluster, name, CLUSTER_ID))
        if node.role == Role.REGISTRY:
            initialize_registry(disk)
        else:
            write_file(disk.root / "any" / "layout" / "pack", name.encode())
    for path in ("marker", "files/dr1/0/pack", "probes/generation-1"):
        write_file(tmp_path / "storage" / CLUSTER_ID / "lyra" / path, path.encode())
    (tmp_path / "storage" / CLUSTER_ID / "lyra/files/dr1/1").mkdir()
    return cluster


@pytest.fixture
def run_json(run_command):
    def run_and_decode(*arguments, expected_exit_code=0):
        result = run_command("cluster", *arguments, "--json")
        assert result.exit_code == expected_exit_code, result
        reply = json.loads(result.stdout)
        return reply["error"] if expected_exit_code else reply

    return run_and_decode


def mark_files(files):
    return {path: data for path, data in files.items() if path != f"{REGISTRY}/ledger/initialized"} | {
        f"{REGISTRY}/rejoining.0": b""
    }


@pytest.mark.parametrize("is_plain_copy", [False, True])
def test_restore_marks_the_node_keeps_its_data_and_can_be_repeated(run_json, tmp_path, is_plain_copy):
    expected = read_files(data := tmp_path / "data")
    if is_plain_copy:
        shutil.copytree(data, "backup")
    else:
        run_json("backup", "backup")
    write_file(data / STORE / "later", b"later")
    later_files = read_files(data / STORE)
    assert "pass --replace" in run_json("restore", "backup", *NODE_OPTIONS, expected_exit_code=2)
    for is_changed in (True, False):
        nodes = run_json("restore", "backup", *NODE_OPTIONS, "--replace")["nodes"]
        assert [node["is_changed"] for node in nodes] == [is_changed] * 2
        assert nodes[1]["replaced_directories"] == [f"data/{STORE}/.replaced-1"]
        assert read_files(data) == mark_files(expected)
    assert read_files(data / STORE / ".replaced-1") == later_files
    write_file(data / STORE / "any/layout/pack", b"written after the restore")
    assert "pass --replace" in run_json("restore", "backup", *NODE_OPTIONS, expected_exit_code=2)


def test_backup_can_be_repeated_and_never_replaces_an_earlier_one(run_json, tmp_path):
    assert [each["is_changed"] for each in run_json("backup", "backup")["files"]] == [True] * 16
    assert [each["is_changed"] for each in run_json("backup", "backup")["files"]] == [False] * 16
    expected = read_files(tmp_path / "backup")
    write_file(tmp_path / "data" / STORE / "later", b"")
    assert f"an earlier backup of {STORE}" in run_json("backup", "backup", expected_exit_code=2)
    assert read_files(tmp_path / "backup") == expected
    assert "is inside the data directory" in run_json("backup", f"data/{STORE}/copy", expected_exit_code=2)


def test_backup_does_not_pass_off_an_earlier_copy_of_the_storage(run_json, tmp_path):
    run_json("backup", "backup", f"--node={STORE}")
    write_file(tmp_path / "storage" / CLUSTER_ID / "lyra/probes/generation-2", b"")
    run_json("backup", "backup", f"--node={STORE}")
    write_file(tmp_path / "storage" / CLUSTER_ID / "lyra/files/dr1/1/pack", b"later")
    assert "an earlier backup of file:" in run_json(
        "backup", "backup", f"--node={STORE}", expected_exit_code=2
    )


def test_restore_replaces_a_corrupt_file_on_the_storage(run_json, tmp_path):
    file = FileRef("dr1", 0, 1, FileKind.PUBLISHED, bytes(32), 4)
    path = tmp_path / "storage" / CLUSTER_ID / "lyra" / format_path(file, "files/dr1/0")
    write_file(path, contents := encode_prefix(file, b"pack") + b"pack")
    run_json("backup", "backup", f"--node={STORE}")
    for data, file_count in ((contents, 0), (b"", 1), (contents[:-1] + b"!", 1)):
        path.write_bytes(data)
        (storage,) = run_json("restore", "backup", f"--node={STORE}", "--replace")["storages"]
        assert (storage["added_file_count"], path.read_bytes()) == (file_count, contents)


def test_backup_from_before_a_rebuild_is_refused(run_json, cluster, cluster_path, tmp_path):
    run_json("backup", "backup", *NODE_OPTIONS)
    cluster.sites["lyra"] = replace(cluster.sites["lyra"], incarnation=1)
    write_cluster(cluster, cluster_path)
    expected = read_files(tmp_path / "data")
    error = run_json("restore", "backup", *NODE_OPTIONS, "--replace", expected_exit_code=2)
    assert "belongs to incarnation 0 of lyra" in error and read_files(tmp_path / "data") == expected


def test_no_node_starts_on_a_backup(run_json, cluster, tmp_path):
    run_json("backup", "backup", f"--node={REGISTRY}")
    with pytest.raises(NodeRefusedError, match="cluster restore"):
        check_directory(LocalDisk(tmp_path / "backup"), cluster, REGISTRY)


@pytest.mark.parametrize("name", [STORE, "lyra-storage"])
def test_damaged_or_incomplete_backup_changes_nothing(run_json, tmp_path, name):
    run_json("backup", "backup", *NODE_OPTIONS)
    shutil.rmtree(tmp_path / "storage" / CLUSTER_ID)
    expected, archive = (
        read_files(tmp_path / "data"),
        (path := tmp_path / f"backup/{name}.backup").read_bytes(),
    )
    offsets = [*range(0, len(archive), 61), len(archive) - 1]
    variants = [archive[:offset] for offset in offsets] + [archive + b"\n"]
    variants += [
        archive[:offset] + bytes([archive[offset] ^ 1]) + archive[offset + 1 :] for offset in offsets
    ]
    for variant in (*variants, None):
        path.unlink() if variant is None else path.write_bytes(variant)
        error = run_json("restore", "backup", *NODE_OPTIONS, "--replace", expected_exit_code=2)
        assert "incomplete" in error and path.name in error
    assert read_files(tmp_path / "data") == expected and not read_files(tmp_path / "data", is_hidden=True)
    assert not read_files(tmp_path / "storage")


def test_archive_writes_nothing_outside_its_directory(run_json, cluster, tmp_path):
    header = ArchiveHeader(STORE, build_stamp(cluster, STORE, CLUSTER_ID), 0.0)
    write_archive(tmp_path / f"{STORE}.backup", header, [TreeEntry("../../outside", 0)])
    assert "not inside" in run_json("restore", ".", f"--node={STORE}", "--replace", expected_exit_code=2)


@pytest.mark.parametrize(
    ("path", "data", "expected_error"),
    [
        ("stamp", b"x", "corrupt stamp"),
        ("ledger/*.segment", None, "has no log in ledger/"),
        ("registry/*.segment", b"x" * 100, "damaged registry log"),
    ],
)
def test_damaged_plain_copy_changes_nothing(run_json, tmp_path, path, data, expected_error):
    shutil.copytree("data", "backup")
    (target,) = (tmp_path / "backup" / REGISTRY).glob(path)
    target.unlink() if data is None else target.write_bytes(data)
    expected = read_files(tmp_path / "data")
    assert expected_error in run_json("restore", "backup", "--site=lyra", "--replace", expected_exit_code=2)
    assert read_files(tmp_path / "data") == expected and not read_files(tmp_path / "data", is_hidden=True)


@pytest.mark.parametrize("group", ["registry", "ledger"])
def test_backup_refuses_a_log_that_a_restore_would_refuse(run_json, tmp_path, group):
    (path,) = (tmp_path / "data" / REGISTRY).glob(f"{group}/*.segment")
    path.write_bytes(b"x" * 100)
    assert f"damaged {group} log" in run_json("backup", "backup", *NODE_OPTIONS, expected_exit_code=2)
    assert not (tmp_path / "backup").exists() and path.read_bytes() == b"x" * 100


@pytest.mark.parametrize("is_plain_copy", [False, True])
def test_node_that_stopped_between_the_renames_of_a_repair_is_restored(run_json, tmp_path, is_plain_copy):
    directory = tmp_path / "data" / REGISTRY
    expected = read_files(directory / "registry")
    shutil.copytree(directory / "registry", directory / "registry.repair")
    (directory / "registry").rename(directory / "registry.unreadable.0")
    if is_plain_copy:
        shutil.copytree("data", "backup")
    else:
        run_json("backup", "backup", *NODE_OPTIONS)
    run_json("restore", "backup", *NODE_OPTIONS, "--data-directory=restored")
    assert read_files(tmp_path / "restored" / REGISTRY / "registry") == expected


@pytest.mark.parametrize("entry_count", range(3))
def test_backup_fails_if_the_storage_is_unmounted_meanwhile(run_json, tmp_path, monkeypatch, entry_count):
    def read_until_unmount(tree):
        entries = read_entries(tree)
        yield from itertools.islice(entries, entry_count)
        (tmp_path / "storage").rename(tmp_path / "unmounted")
        (tmp_path / "storage").mkdir()
        yield from entries

    read_entries = StorageTree.read_entries
    monkeypatch.setattr(StorageTree, "read_entries", read_until_unmount)
    assert "may be unmounted" in run_json("backup", "backup", *NODE_OPTIONS, expected_exit_code=1)
    assert not (tmp_path / "backup/lyra-storage.backup").exists()


def test_running_nodes_are_refused(run_json, tmp_path):
    run_json("backup", "backup")
    with lock_data_directory(tmp_path / "data" / STORE):
        for arguments in (
            ["backup", "second"],
            ["restore", "backup", "--site=lyra", "--replace"],
            ["restore", "data", "--new-identity", "--data-directory=rehearsal"],
        ):
            assert "is running on" in run_json(*arguments, expected_exit_code=1)


def test_restore_of_two_sites_must_state_that_the_ledger_rolls_back(run_json, tmp_path):
    run_json("backup", "backup")
    arguments = ["restore", "backup", "--site=lyra", "--site=westhaven", "--replace"]
    assert "--roll-back-ledger" in run_json(*arguments, expected_exit_code=2)
    run_json(*arguments, "--roll-back-ledger")
    assert {"ledger/initialized", "rejoining.0"} <= read_files(tmp_path / "data" / REGISTRY).keys()


def test_restore_adds_only_the_missing_files_to_the_storage(run_json, tmp_path):
    run_json("backup", "backup")
    (tree := tmp_path / "storage" / CLUSTER_ID / "lyra").joinpath("probes/generation-1").write_bytes(b"later")
    expected = read_files(tree)
    (tree / "files/dr1/0/pack").unlink()
    assert run_json("restore", "backup", "--site=lyra", "--replace")["storages"][0]["added_file_count"] == 1
    assert read_files(tree) == expected


@pytest.mark.parametrize("backup_options", [[], ["--without-storage"]])
def test_rehearsal_has_one_new_id_and_its_own_storage(run_json, tmp_path, backup_options):
    run_json("backup", "backup", *backup_options)
    expected = read_files(tree := tmp_path / "storage" / CLUSTER_ID)
    error = run_json("restore", "backup", "--new-identity", "--replace", expected_exit_code=2)
    assert f"belongs to cluster {CLUSTER_ID}" in error
    cluster_ids = set()
    for name in (REGISTRY, STORE, "northmoor-store-1"):
        run_json("restore", "backup", "--new-identity", f"--node={name}", "--data-directory=rehearsal")
        cluster_ids.add(read_stamp(LocalDisk(tmp_path / "rehearsal" / name), name).cluster_id)
    (cluster_id,) = cluster_ids - {CLUSTER_ID}
    assert len(cluster_ids) == 1 and derive_record_key(cluster_id) == derive_record_key(CLUSTER_ID)
    assert read_files(tmp_path / "storage" / cluster_id) == read_files(tree) == expected


def test_rehearsal_does_not_adopt_the_pilots_of_the_cluster(run_json, run_command, monkeypatch):
    commands = []
    monkeypatch.setattr("skyledger.deploy.slurm._run_command", lambda command: commands.append(command) or "")
    run_json("init")
    run_json("backup", "backup")
    run_json("restore", "backup", "--new-identity", "--data-directory=rehearsal")
    arguments = ["pilots", "slurm", "--site=lyra", "--count=0"]
    result = run_command(*arguments)
    assert (result.exit_code, "--job-name" in result.stderr, commands) == (2, True, [])
    assert run_command(*arguments, "--job-name=rehearsal-lyra").exit_code == 0
    assert "--name=rehearsal-lyra" in commands[0]


def test_backup_that_mixes_clusters_is_refused(run_json, cluster, tmp_path):
    shutil.copytree("data", "backup")
    write_stamp(LocalDisk(tmp_path / "backup" / STORE), build_stamp(cluster, STORE, "other"))
    assert "mixes clusters" in run_json("restore", "backup", "--site=lyra", "--replace", expected_exit_code=2)


def run_until_killed(step_index, *arguments):
    """Return whether a child process exited without cleanup, before its file operation of that index."""
    if pid := os.fork():
        exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        assert exit_code in (0, KILLED_EXIT_CODE)
        return bool(exit_code)
    step_indexes = itertools.count()

    def count_step(event, values):
        is_write = event in ("os.rename", "os.remove", "os.rmdir") or (
            event == "open" and values[2] & os.O_CREAT
        )
        if is_write and next(step_indexes) == step_index:
            os._exit(KILLED_EXIT_CODE)

    try:
        sys.addaudithook(count_step)
        main(["cluster", *arguments])
    except SystemExit as error:
        os._exit(error.code)
    finally:
        os._exit(1)


@pytest.mark.slow
def test_backup_that_is_killed_at_any_step_is_refused_until_it_is_repeated(run_json, tmp_path):
    run_json("backup", "first", *NODE_OPTIONS)  # Imports the command.
    for step_index in itertools.count():
        if not run_until_killed(step_index, "backup", backup := f"backup-{step_index}", *NODE_OPTIONS):
            break
        arguments = ["restore", backup, *NODE_OPTIONS, f"--data-directory=data-{step_index}"]
        if not (tmp_path / backup / "lyra-storage.backup").exists():
            assert "incomplete" in run_json(*arguments, expected_exit_code=2)
        run_json("backup", backup, *NODE_OPTIONS)
        run_json(*arguments)
        assert read_files(tmp_path / f"data-{step_index}" / STORE) == read_files(tmp_path / "data" / STORE)
    assert step_index >= 8


@pytest.mark.slow
@pytest.mark.parametrize("kill_count", [1, 2])
def test_restore_that_is_killed_at_any_step_loses_nothing(run_json, cluster, tmp_path, kill_count):
    run_json("backup", "backup", *NODE_OPTIONS)
    run_json("restore", "backup", *NODE_OPTIONS, "--data-directory=expected")
    for name in (REGISTRY, STORE):
        write_file(tmp_path / "data" / name / "later", b"later")
    for step_index in itertools.count():
        data = tmp_path / f"data-{step_index}"
        for name in (REGISTRY, STORE):
            shutil.copytree(tmp_path / "data" / name, data / name)
        arguments = ["restore", "backup", *NODE_OPTIONS, f"--data-directory={data}", "--replace"]
        if not sum(run_until_killed(step_index, *arguments) for _ in range(kill_count)):
            break
        for name in (REGISTRY, STORE):
            if read_files(data / name) not in [
                read_files(tmp_path / each / name) for each in ("data", "expected")
            ]:
                with pytest.raises(NodeRefusedError, match="was interrupted"):
                    check_directory(LocalDisk(data / name), cluster, name)
        run_json(*arguments)
        assert read_files(data) == read_files(tmp_path / "expected")
        for name in (REGISTRY, STORE):
            (replaced_directory,) = (data / name).glob(".replaced*")
            assert read_files(replaced_directory) == read_files(tmp_path / "data" / name)
    assert step_index >= 30
