#!/usr/bin/env python
"""CO1, BR12, ST16 (known bug L4): a job is done only once its outputs are on the site's real storage.

All nodes of the cluster share one host, and Lyra's stores first start before the storage is mounted.
The control keeps the correct mount.
"""

from support import IS_CONTROL, Cluster, format_status, log_message, run_check, wait_until


def check_storage():
    expected = "no done job whose files the real storage lacks"
    with Cluster() as cluster:
        cluster.add_storage_views("lyra")
        host_nodes = ["lyra-store-0", "lyra-worker-0"]
        host_nodes.append("lyra-store-1")
        for index, name in enumerate(cluster.addresses):
            cluster.addresses[name] = f"{cluster.subnet}.1:{7400 + index}"
        for name in host_nodes:
            if not IS_CONTROL:  # The storage's URL names the mount point, which is an empty local directory.
                (cluster.directory / "views" / name / "storage").unlink()
                (cluster.directory / "views" / name / "storage").mkdir()
            cluster.node_prefixes[name][-2] = 'mount --bind views/lyra-store-0 view && exec "$@"'
        cluster.initialize_cluster()
        cluster.start_nodes(cluster.list_nodes())
        wait_until(cluster.get_status, 100)
        cluster.run_command("submit", cluster.write_campaign("dr1"), "--site", "westhaven")
        status = cluster.wait_for_end(45)
        log_message(format_status(status))
        done_count = status["sites"]["lyra"]["done_job_count"]
        file_count = len(list(cluster.directory.glob("shared/*/lyra/files/dr1/*/*+*")))
        return (
            not done_count or file_count > 0,
            expected,
            (
                f"{done_count} jobs done at Lyra, {file_count} of the campaign's files on its real storage, "
                f"and the problems {status['problems']}"
            ),
        )


run_check(check_storage)
