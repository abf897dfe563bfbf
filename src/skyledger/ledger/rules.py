"""The conditions for accepting, revoking and publishing (R5 to R7, R10)."""

from collections.abc import Collection, Mapping, Sequence

from skyledger.ledger.campaign import Campaign
from skyledger.protocol.files import hash_manifests
from skyledger.protocol.ledger import CheckpointBlock, Move
from skyledger.protocol.records import BlockRecord

CheckpointBlocks = Mapping[int, CheckpointBlock]


def find_offending_blocks(
    campaign: Campaign, site: str, checkpoint: CheckpointBlocks, fenced_sites: Collection[str]
) -> list[int]:
    """Return the blocks that prevent the ledger from applying `site`'s checkpoint."""
    return [
        block
        for block, item in checkpoint.items()
        if not is_acceptable(campaign, site, checkpoint, block)
        or has_void_receipt(campaign, item, fenced_sites)
    ]


def select_acceptable_blocks(
    campaign: Campaign, site: str, candidates: CheckpointBlocks
) -> list[CheckpointBlock]:
    """Return the largest subset of `candidates` that has no offending block."""
    selected = dict(candidates)
    unchecked = list(selected)
    while unchecked:
        block = unchecked.pop()
        if block in selected and not is_acceptable(campaign, site, selected, block):
            del selected[block]
            unchecked += [*campaign.graph.inputs[block], *campaign.graph.readers[block]]
    return list(selected.values())


def is_acceptable(campaign: Campaign, site: str, checkpoint: CheckpointBlocks, block: int) -> bool:
    return (
        is_current(campaign, site, checkpoint[block])
        and has_final_schema(campaign, checkpoint[block])
        and is_closed_upstream(campaign, checkpoint, block)
        and is_held_elsewhere(campaign, site, checkpoint, block)
    )


def is_current(campaign: Campaign, site: str, item: CheckpointBlock) -> bool:
    """R5: `site` owns the block at the manifest's epoch, and no other manifest is accepted."""
    manifest = item.seal.manifest
    record = campaign.records.get(manifest.block)
    return (
        record is not None
        and (campaign.name, record.owner, record.epoch) == (manifest.campaign, site, manifest.epoch)
        and record.seal in (None, item.seal)
    )


def has_final_schema(campaign: Campaign, item: CheckpointBlock) -> bool:
    """R5: the block's leaves have the campaign's catalog schema."""
    schema = campaign.catalog_schema
    return item.schema_digest in (None, schema.digest if schema else None)


def is_closed_upstream(campaign: Campaign, checkpoint: CheckpointBlocks, block: int) -> bool:
    """R5: every input manifest that the block names is accepted, already or in this checkpoint.

    R23.1: an input from an earlier phase must be accepted already, and approved if its stage needs that.
    """
    graph, manifests = campaign.graph, []
    for source in graph.all_inputs[block]:
        is_local = graph.get_phase(source) == graph.get_phase(block)
        seal = checkpoint[source].seal if is_local and source in checkpoint else campaign.records[source].seal
        if seal is None or (not is_local and campaign.awaits_approval(graph.get_stage_name(source))):
            return False
        manifests.append(seal.manifest)
    return hash_manifests(manifests) == checkpoint[block].seal.inputs_digest


def is_held_elsewhere(campaign: Campaign, site: str, checkpoint: CheckpointBlocks, block: int) -> bool:
    """R6: a second site holds every file of the block that is still needed after this checkpoint."""
    item = checkpoint[block]
    needs_inputs = any(reader not in checkpoint for reader in campaign.list_unaccepted_readers(block))
    return (
        item.receipt.seal == item.seal
        and (item.receipt.site != site or campaign.spec.required_site_count == 1)
        and (item.receipt.has_inputs or not needs_inputs)
    )


def has_void_receipt(campaign: Campaign, item: CheckpointBlock, fenced_sites: Collection[str]) -> bool:
    """R6: a fenced site may never return. A repeated checkpoint needs no receipt."""
    return item.receipt.site in fenced_sites and campaign.records[item.seal.manifest.block].seal is None


def is_movable(campaign: Campaign, previous_owner: str, move: Move) -> bool:
    """R7: the block is unaccepted, with the expected owner and epoch."""
    return campaign.records.get(move.block) == BlockRecord(move.block, previous_owner, move.expected_epoch)


def close_downstream(campaign: Campaign, previous_owner: str, moves: Sequence[Move]) -> dict[int, str]:
    """R7: return the new owner of every block whose epoch rises, including indirect readers.

    Only the previous owner can have read an unaccepted block (R4), so other sites' readers are unaffected.
    No job has read it across a barrier (R23.2).
    """
    owners = {move.block: move.owner for move in moves}
    unvisited = list(owners)
    while unvisited:
        for reader in campaign.graph.readers[unvisited.pop()]:
            if reader not in owners and campaign.records[reader].owner == previous_owner:
                owners[reader] = previous_owner
                unvisited.append(reader)
    return owners


def list_unaccepted_work(campaign: Campaign) -> list[str]:
    """R10: describe the jobs that prevent a release."""
    if campaign.is_abandoned:
        return [f"campaign {campaign.name!r} is {campaign.closed_state}"]
    return [
        f"{totals.unaccepted_job_count} of {site}'s {totals.job_count} jobs are not accepted"
        for site, totals in sorted(campaign.totals.items())
        if totals.unaccepted_job_count
    ] + [f"stage {name!r} is not approved" for name in campaign.unapproved_stages]
