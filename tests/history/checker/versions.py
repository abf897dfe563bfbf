"""P2: each job has one accepted version, of a current epoch, and downstream jobs read only that one."""

import hashlib
from collections import Counter
from collections.abc import Iterator

from tests.history.checker.durability import list_revoked_assignments
from tests.history.checker.history import Assignment, History
from tests.history.checker.release import Release


def check_first_acknowledgements(history: History, _release: Release) -> Iterator[str]:
    counts = Counter(
        (completion.assignment.block, completion.assignment.epoch, job)
        for completion in history.completions
        if completion.is_acknowledged
        for job in completion.select_possible_winners()
    )
    for (block, epoch, job), count in counts.items():
        if count > 1:
            yield f"job {job} of block {block}, epoch {epoch} was acknowledged as the first {count} times"


def list_observed_assignments(history: History) -> set[Assignment]:
    assignments = {
        Assignment(call.request.site, lease["block"], lease["epoch"])
        for call, reply in history.list_replies("work.poll")
        for lease in reply["leases"]
    }
    for _, reply in history.list_replies("campaign.records"):
        assignments.update(Assignment(owner, block, epoch) for block, owner, epoch, _ in reply["changes"])
    return assignments


def check_epoch_owners(history: History, _release: Release) -> Iterator[str]:
    assignments = list_observed_assignments(history)
    for (block, epoch), count in Counter((item.block, item.epoch) for item in assignments).items():
        if count > 1:
            yield f"block {block}, epoch {epoch} had {count} owners"


def check_accepted_manifests(history: History, release: Release) -> Iterator[str]:
    """Every acceptance that any operator saw is final."""
    expected = {index: [block.site, block.epoch, block.digest] for index, block in release.blocks.items()}
    for call, reply in history.list_replies("campaign.records"):
        for block, *record in reply["changes"]:
            if record[-1] is not None and record != expected.get(block):
                yield f"{call}: block {block} is accepted as {record}; the release has {expected.get(block)}"


def check_released_results(history: History, release: Release) -> Iterator[str]:
    """A worker of the accepted owner reported each row under the accepted epoch, and was not refused."""
    revoked = {item for event in release.reassignments for item in list_revoked_assignments(event)}
    candidates = {
        (completion.assignment, *result)
        for completion in history.completions
        for result in completion.select_possible_winners().items()
    }
    for index, block in release.blocks.items():
        assignment = Assignment(block.site, index, block.epoch)
        if assignment in revoked:
            yield f"{assignment} is revoked, but is in the release"
        jobs = [
            job for job, value in enumerate(block.fingerprints) if (assignment, job, value) not in candidates
        ]
        if jobs:
            yield f"{assignment}: {len(jobs)} results were refused or never reported, such as job {jobs[0]}"


def check_consumed_inputs(history: History, release: Release) -> Iterator[str]:
    """Compare the accepted versions with the manifests, the workers' reports and the bytes that jobs read."""
    expected_digests = {}
    for index, block in release.blocks.items():
        for source, digest in block.inputs.items():
            if source not in release.blocks or release.blocks[source].digest != digest:
                yield f"block {index} names manifest {digest} of block {source}, which is not accepted"
        digests = bytes.fromhex("".join(block.inputs[source] for source in sorted(block.inputs)))
        expected_digests[Assignment(block.site, index, block.epoch)] = hashlib.sha256(digests).hexdigest()
    for completion in history.completions:
        expected_digest = expected_digests.get(completion.assignment)
        if completion.is_acknowledged and expected_digest not in (None, completion.inputs_digest):
            yield f"{completion.call}: {completion.assignment} was computed from unaccepted manifests"
    for patch, images in release.consumed_images.items():
        for key, digest in images:
            if release.images.get(key) != digest:
                yield f"patch {patch} read an unaccepted version of exposure and detector {key}"
