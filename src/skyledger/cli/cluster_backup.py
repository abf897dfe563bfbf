"""`skyledger cluster backup` and `cluster restore`: the data of this machine's nodes."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from skyledger.cli.cluster_up import DataDirectoryOption, HostsOption
from skyledger.cli.common import DEFAULT_CLUSTER_PATH, ClusterOption, JsonOption, print_json
from skyledger.config.cluster import load_cluster
from skyledger.deploy.backup.creation import create_backup
from skyledger.deploy.backup.nodes import select_nodes
from skyledger.deploy.backup.restoration import RestoreOptions, RestoreReport, restore_backup
from skyledger.system.errors import SkyledgerError

BackupArgument = Annotated[Path, typer.Argument(metavar="DIRECTORY", help="The backup's directory.")]
SitesOption = Annotated[list[str] | None, typer.Option("--site", help="Only this site's nodes; repeatable.")]
NodesOption = Annotated[list[str] | None, typer.Option("--node", help="Only this node; repeatable.")]
WithoutStorageOption = Annotated[
    bool, typer.Option("--without-storage", help="Omit site storage, which goes with a site's first store.")
]
_NO_NODES = "this machine has no selected registry node or store"


def back_up_machine(
    backup_directory: BackupArgument,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    requested_hosts: HostsOption = None,
    data_directory: DataDirectoryOption = None,
    sites: SitesOption = None,
    names: NodesOption = None,
    omits_storage: WithoutStorageOption = False,
    as_json: JsonOption = False,
) -> None:
    """Back up this machine's stopped nodes. Only `cluster restore` opens the result."""
    cluster = load_cluster(cluster_path)
    nodes = select_nodes(cluster, requested_hosts or [], sites or [], names or [])
    data_directory = data_directory or cluster_path.parent / "data"
    with _report_os_errors("backup"):
        reports = create_backup(
            cluster, nodes, data_directory, backup_directory, includes_storage=not omits_storage
        )
    if as_json:
        print_json({"files": reports})
        return
    for report in reports:
        print(f"{'wrote' if report.is_changed else 'verified'} {report.path} ({report.size_bytes:,} bytes)")
    print("this machine's backup is complete" if reports else _NO_NODES)


def restore_machine(
    backup_directory: BackupArgument,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    requested_hosts: HostsOption = None,
    data_directory: DataDirectoryOption = None,
    sites: SitesOption = None,
    names: NodesOption = None,
    has_new_identity: Annotated[
        bool, typer.Option("--new-identity", help="Make a rehearsal: a copy that the real cluster refuses.")
    ] = False,
    replaces_data: Annotated[
        bool, typer.Option("--replace", help="Move existing data aside. It is never deleted.")
    ] = False,
    rolls_back_ledger: Annotated[
        bool,
        typer.Option(
            "--roll-back-ledger",
            help="Only if a second site is restored or lost: let the ledger return to the backup's time. "
            "A rehearsal then starts without its third site.",
        ),
    ] = False,
    omits_third_site: Annotated[
        bool,
        typer.Option(
            "--without-third-site",
            help="State that one voting site is lost, or has no newer backup than the other two.",
        ),
    ] = False,
    allows_lost_results: Annotated[
        bool,
        typer.Option("--allow-lost-results", help="Roll back although the backup lacks accepted results."),
    ] = False,
    omits_storage: WithoutStorageOption = False,
    as_json: JsonOption = False,
) -> None:
    """Restore this machine's stopped nodes from `cluster backup`, or from copies of their directories."""
    cluster = load_cluster(cluster_path)
    nodes = select_nodes(cluster, requested_hosts or [], sites or [], names or [])
    data_directory = data_directory or cluster_path.parent / "data"
    options = RestoreOptions(
        has_new_identity,
        rolls_back_ledger,
        replaces_data,
        not omits_storage,
        omits_third_site,
        allows_lost_results,
    )
    with _report_os_errors("restore"):
        report = restore_backup(cluster, cluster_path, nodes, data_directory, backup_directory, options)
    if as_json:
        print_json(report)
    else:
        _print_restore_report(report, options)


@contextlib.contextmanager
def _report_os_errors(command: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise SkyledgerError(
            f"the {command} failed: {error}; correct that, and repeat the command"
        ) from error


def _print_restore_report(report: RestoreReport, options: RestoreOptions) -> None:
    for node in report.nodes:
        print(f"{'restored' if node.is_changed else 'already restored'} {node.directory}")
        for directory in node.replaced_directories:
            print(f"  its earlier data is in {directory}")
    for storage in report.storages:
        print(f"added {storage.added_file_count:,} file(s) to {storage.url}")
    if not report.nodes:
        print(_NO_NODES)
    elif options.has_new_identity:
        print(f"made cluster {report.cluster_id}. Restore all its machines, then run `skyledger cluster up`")
    else:
        count = "another site is" if options.rolls_back_ledger else "both other sites are"
        print(
            f"Restore the site's other machines, then run `skyledger cluster up`. It rejoins once {count} up"
        )
        if names := ", ".join(report.uncompared_nodes):
            print(f"The directory has no readable backup of {names}, so check `status` for lost results")
        if report.needs_all_sites:
            print(
                "Any voting site may have the newest backup, so two restored ones wait for the third. "
                "If that is lost, repeat this command with --replace --without-third-site"
            )
