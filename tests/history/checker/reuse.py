"""R17: a successor reuses only what its source had accepted, and pruning harms no release."""

from collections.abc import Iterator

from tests.history.checker.history import History, list_completions
from tests.history.checker.release import Release


def check_reused_results(history: History, release: Release) -> Iterator[str]:
    """A worker of the source reported each reused row, under the epoch that the source accepted."""
    accepted = {
        (call.campaign, owner, block, epoch)
        for call in history.superseded_calls
        for block, owner, epoch, digest in (call.reply.data.get("changes", ()) if call.reply else ())
        if digest
    }
    originals = {
        (call.campaign, fingerprint)
        for call in history.superseded_calls
        if call.request.data["method"] == "work.report"
        for completion in list_completions(call)
        if (call.campaign, *completion.assignment) in accepted
        for fingerprint in completion.select_possible_winners().values()
    }
    for (block, job), campaign in release.reused_from.items():
        if (campaign, release.blocks[block].fingerprints[job]) not in originals:
            yield f"job {job} of block {block} is reused from {campaign!r}, which accepted no such result"
        if (block, job) in release.exclusion_reasons:
            yield f"job {job} of block {block} is both reused and excluded"
    fingerprints = {fingerprint for _, fingerprint in originals}
    for index, block in release.blocks.items():
        for job, fingerprint in enumerate(block.fingerprints):
            if fingerprint in fingerprints and (index, job) not in release.reused_from:
                yield f"job {job} of block {index} has an earlier campaign's result, but no reused_from"


def check_superseded_work(history: History, _release: Release) -> Iterator[str]:
    """A superseded campaign has no release. A site that has confirmed that leases nothing for it."""
    confirmations = [call.reply for call in history.supersessions if call.reply]
    for call in filter(lambda call: call.reply, history.superseded_calls):
        reply = call.reply.data
        if reply.get("release"):
            yield f"{call}: the superseded campaign has a release"
        is_known = any(
            item.site == call.request.site and item.precedes(call.request) for item in confirmations
        )
        if is_known and (reply.get("leases") or reply.get("state", "superseded") != "superseded"):
            yield f"{call}: the superseded campaign is still open"


def check_prune_order(history: History, _release: Release) -> Iterator[str]:
    """A source cannot be pruned while its successor is open."""
    reads = [call for call, reply in history.list_replies("campaign.records") if not reply["release"]]
    for call in history.superseded_calls:
        if call.request.data.get("action") == "prune" and call.reply:
            for read in reads:
                if read.request.site == call.request.site and call.reply.precedes(read.request):
                    yield f"{call} succeeded, but {read} shows that the successor was still open"
