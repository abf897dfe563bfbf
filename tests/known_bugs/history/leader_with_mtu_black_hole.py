#!/usr/bin/env python3
"""CO10, CO17, docs/consensus.md (Handover): a leader that can replicate no entry hands over.

One registry machine has a larger MTU than its switch, so its connections stall at their first large segment.
Heartbeats, probes and TLS handshakes are small, and pass. `--control` gives a follower that fault instead.
"""

from support import (
    Cluster,
    ProxyStream,
    format_status,
    log_message,
    require_condition,
    run_script,
    wait_until,
)

MAX_SEGMENT_BYTES, TIMEOUT_S = 2500, 80


def drop_large_segments(node):
    queue_chunk = ProxyStream.queue_chunk

    def queue_small_chunk(stream, data):
        if len(data) > MAX_SEGMENT_BYTES and stream.sender == node != stream.receiver:
            stream.is_stalled = True  # TCP retransmits that segment until the connection is closed.
        if not (data and getattr(stream, "is_stalled", False)):
            queue_chunk(stream, data)

    ProxyStream.queue_chunk = queue_small_chunk


def run_case(is_control):
    with Cluster(slot_counts=(200,)) as cluster:
        cluster.submit_campaign(
            "main", exposure_count=14, policy="fence_after_s = 15", parameters="image_seconds = 1.5"
        )
        require_condition(
            lambda: (cluster.get_status() or {}).get("local_done_job_count"), 60, "a done job", 0.2
        )
        leader = cluster.find_leader("lyra")
        node = next(
            name for name in cluster.list_nodes(["lyra"], ["registry"]) if (name == leader) != is_control
        )
        drop_large_segments(node)

        def is_complete():
            return (cluster.get_status("westhaven") or {}).get("state") == "complete"

        has_completed = wait_until(is_complete, TIMEOUT_S, 3)
        status = require_condition(lambda: cluster.get_status("westhaven"), 30, "a status")
        log_message(format_status(status))
        final_leader = cluster.find_leader("lyra")
        if not has_completed:
            cluster.kill_nodes([node])
            log_message(f"complete after killing {node}:", bool(wait_until(is_complete, 60, 2)))
        return (
            bool(has_completed) and not status["sites"]["lyra"]["refused_job_count"],
            f"a complete campaign within {TIMEOUT_S} s of the fault at {node}, with no revoked job",
            f"{status['accepted_job_count']} of {status['total_job_count']} jobs accepted and "
            f"{status['sites']['lyra']['refused_job_count']} revoked, with {final_leader} as Lyra's leader",
        )


run_script(run_case)
