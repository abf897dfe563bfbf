"""R23: only accepted results cross a barrier."""

from collections.abc import Iterator
from typing import Any

from tests.history.checker.history import History
from tests.history.checker.release import Release

# Those of graph.toml, as R23 assigns them.
PHASES = {"calibrate": 0, "summarize": 1, "fit": 2, "reprocess": 3, "stack": 3, "measure": 3}


def is_barrier_edge(source: str, reader: str) -> bool:
    return PHASES.get(source) != PHASES.get(reader)


def list_barrier_inputs(history: History, release: Release) -> Iterator[tuple[object, int, str]]:
    """Yield the poll, the block and the manifest's digest for every lease's inputs across a barrier."""
    stages = {index: block.stage for index, block in release.blocks.items()}
    for call, reply in history.list_replies("work.poll"):
        for lease in reply["leases"]:
            for block, digest in lease.get("inputs", ()):
                if block in stages and is_barrier_edge(stages[block], stages.get(lease["block"], "")):
                    yield call, block, digest


def check_leased_inputs(history: History, release: Release) -> Iterator[str]:
    """An acceptance is final, so even a lease that was revoked later names only released manifests."""
    for call, block, digest in list_barrier_inputs(history, release):
        if digest != release.blocks[block].digest:
            yield f"{call} was granted manifest {digest} of block {block}, which is not accepted"


def check_attempt_inputs(history: History, release: Release) -> Iterator[str]:
    """Every attempt read accepted bytes across a barrier, and an accepted attempt did so on every edge."""
    accepted_attempts = set()
    for attempt in _list_own_attempts(history, release):
        stage, key = attempt["stage"], tuple(attempt["key"])
        if is_accepted := _is_accepted(attempt, release):
            accepted_attempts.add((f"{stage}.result", key))
        for name, items in attempt["inputs"].items():
            if is_accepted or is_barrier_edge(name.partition(".")[0], stage):
                for input_key, digest in items:
                    if release.output_digests.get((name, tuple(input_key))) != digest:
                        yield f"job {key} of {stage} read an unaccepted version of {name} of {input_key}"
    for name, key in release.output_digests.keys() - accepted_attempts:
        if name.endswith(".result"):
            yield f"no attempt returned {name} of {key}"


def check_complete_inputs(history: History, release: Release) -> Iterator[str]:
    """An exposure or survey job read every accepted result whose key starts with its own."""
    for attempt in _list_own_attempts(history, release):
        for name, items in attempt["inputs"].items() if attempt["stage"] in ("summarize", "fit") else ():
            prefix = tuple(attempt["key"])
            expected = [
                key for each, key in release.output_digests if each == name and key[: len(prefix)] == prefix
            ]
            if sorted(tuple(key) for key, _ in items) != sorted(expected):
                yield f"job {prefix} of {attempt['stage']} read {len(items)} of {len(expected)} {name}"


def _list_own_attempts(history: History, release: Release) -> list[dict[str, Any]]:
    """A job does not know its campaign, so after an earlier one only the accepted attempts can be judged."""
    is_first = not (history.cancelled_calls or history.superseded_calls)
    return [attempt for attempt in history.attempts if is_first or _is_accepted(attempt, release)]


def _is_accepted(attempt: dict[str, Any], release: Release) -> bool:
    digest = release.output_digests.get((f"{attempt['stage']}.result", tuple(attempt["key"])))
    return digest == attempt["result"]
