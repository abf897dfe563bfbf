"""Ways to disable one rule. Each maps the dotted names of attributes to their replacements."""

import contextlib
from collections.abc import Iterator
from unittest import mock

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.ledger import actions, membership, retention, rules
from skyledger.ledger.machine import LedgerMachine
from skyledger.protocol.operator import PublishReply
from skyledger.protocol.storage import Purpose
from skyledger.raft import frames
from skyledger.raft.errors import CorruptionError
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.replication import describe_block_files
from skyledger.registry.progress import BlockProgress
from skyledger.registry.scheduling.balancing import Balancer
from skyledger.registry.scheduling.dispatch import DispatchMachine
from skyledger.store.client import StoreClient
from skyledger.worker.preparation import LeasePreparer

_RULES = "skyledger.ledger.rules"
_CHECK_SITE_STATE = "skyledger.node.rejoin.RejoinMonitor.check_site_state"
_DESCRIBE_RETENTION = "skyledger.ledger.retention.describe_retention"
_SITE_CAMPAIGN = "skyledger.registry.campaign.SiteCampaign"
_GET_READABLE_MANIFEST = f"{_SITE_CAMPAIGN}.get_readable_manifest"

_accept_checkpoint = LedgerMachine._accept_checkpoint
_allows_leases = DispatchMachine._allows_leases
_apply_site_change = membership.apply_change
_close_downstream = rules.close_downstream
_describe_lease = LeasePreparer._describe_lease
_find_missing_barrier_input = SiteCampaign.find_missing_barrier_input
_describe_retention = retention.describe_retention
_find_prune_refusal = actions._find_prune_refusal
_get_readable_manifest = SiteCampaign.get_readable_manifest
_is_held_elsewhere = rules.is_held_elsewhere
_plan_demand = Balancer.plan_demand
_read_bytes = frames._read_bytes
_record_completion = BlockProgress.record_completion
_revoke_campaign = LedgerMachine._revoke_campaign


def _move_unconditionally(campaign, moves):
    for move in moves:
        campaign._open_block(move.block).pending_owner = move.owner


def _create_single_copy_client(network, cluster):
    sites = {name: replace(site, pack_copies=1) for name, site in cluster.sites.items()}
    return StoreClient(network, replace(cluster, sites=sites))


def _record_duplicates_as_new(progress, completion, location):
    progress.done -= BitMap.deserialize(completion.jobs)
    return _record_completion(progress, completion, location)


def _read_any_stored_version(campaign, block):
    receipt = campaign.state.receipts.get(block)
    return _get_readable_manifest(campaign, block) or (receipt and receipt.seal.manifest)


def _read_any_current_version(campaign, block):
    manifest = _read_any_stored_version(campaign, block)
    return manifest if manifest and not campaign.ledger.is_revoked(manifest) else None


def _build_partial_r5_check(*skipped_clauses: str):
    def is_current(campaign, site, item):
        record = campaign.records[item.seal.manifest.block]
        clauses = {
            "owner": record.owner == site,
            "epoch": record.epoch == item.seal.manifest.epoch,
            "unaccepted": record.seal in (None, item.seal),
        }
        return all(holds for name, holds in clauses.items() if name not in skipped_clauses)

    return is_current


def _has_accepted_input_blocks(campaign, checkpoint, block):
    return all(
        source in checkpoint or campaign.records[source].seal for source in campaign.graph.inputs[block]
    )


def _accept_checkpoint_prefix(machine, site, command):
    campaign = machine.ledger.campaigns[command.campaign]
    last_record = campaign.records[command.blocks[-1].seal.manifest.block]
    _accept_checkpoint(machine, site, command)
    campaign.put_record(last_record, machine.ledger.sequence)


def _has_manifest_receipt(_campaign, site, checkpoint, block):
    return checkpoint[block].receipt.seal == checkpoint[block].seal and checkpoint[block].receipt.site != site


def _has_receipt_of_any_epoch(campaign, site, checkpoint, block):
    item = replace(checkpoint[block], receipt=replace(checkpoint[block].receipt, seal=checkpoint[block].seal))
    return _is_held_elsewhere(campaign, site, {**checkpoint, block: item}, block)


def _drop_inputs_of_unaccepted_readers(ledger, campaign, block):
    record = campaign.records[block]
    return replace(_describe_retention(ledger, campaign, block), drops_intermediates=record.seal is not None)


def _treat_unaccepted_as_revoked(ledger, campaign, block):
    record = campaign.records[block]
    return replace(_describe_retention(ledger, campaign, block), epoch=record.epoch + (record.seal is None))


def _ignore_successors(_ledger, campaign, block):
    return _describe_retention(mock.Mock(campaigns={}), campaign, block)


def _take_over_only_when_all_is_sealed(balancer, owner):
    campaign = balancer._campaign
    is_idle = all(map(campaign.get_local_seal, campaign.ledger.list_unaccepted_blocks(campaign.site)))
    return _plan_demand(balancer, owner) if is_idle else []


async def _trust_own_state(monitor):
    return not monitor.is_rejoining


def _treat_errors_as_corruption(*arguments):
    try:
        return _read_bytes(*arguments)
    except OSError as error:
        raise CorruptionError(str(error)) from error


def _omit_records(seal, options, **keys):
    return describe_block_files(replace(seal, record_count=0), options, **keys)


def _revoke_across_barriers(campaign, previous_owner, moves):
    owners = _close_downstream(campaign, previous_owner, moves)
    readers = {reader for block in owners for reader in campaign.graph.barrier_readers[block]}
    return {reader: campaign.records[reader].owner for reader in readers} | owners


def _await_local_inputs(campaign, site):
    return BitMap(
        source for block in campaign.unaccepted_blocks[site] for source in campaign.graph.inputs[block]
    )


def _wait_for_whole_phases(campaign, block, min_source=0):
    graph = campaign.graph
    earlier = (each for each in range(graph.block_count) if graph.get_phase(each) < graph.get_phase(block))
    if all(campaign.ledger.records[each].seal for each in earlier):
        return _find_missing_barrier_input(campaign, block, min_source)
    return graph.barrier_inputs[block][0]


def _run_jobs_without_inputs(*arguments):
    return _describe_lease(*arguments)._replace(exclusions={})


def _stop_leases_during_any_pause(machine, campaign):
    return all(_allows_leases(machine, each) for each in machine.campaigns.values())


def _revoke_every_open_campaign(machine, campaign):
    for each in (campaign, *machine.ledger.list_open_campaigns()):
        _revoke_campaign(machine, each)


def _protect_only_latest_sources(ledger, campaign):
    return _find_prune_refusal(mock.Mock(list_open_campaigns=lambda: [ledger.latest_campaign]), campaign)


def _change_only_latest_campaign(ledger, *arguments):
    with mock.patch.object(ledger, "list_current_campaigns", return_value=[ledger.latest_campaign]):
        _apply_site_change(ledger, *arguments)


MUTATIONS = {
    "no_r2_copies": {
        "skyledger.worker.service.StoreClient": _create_single_copy_client,
        "skyledger.registry.leader.pack_verification.PackVerifier._has_too_few_copies": lambda *_: False,
    },
    "no_r2_fsync": {"tests.simulation.invariants.files.StoreDisk.sync_directory": lambda *_: None},
    "no_r3": {"skyledger.registry.progress.BlockProgress.record_completion": _record_duplicates_as_new},
    "no_r4": {_GET_READABLE_MANIFEST: _read_any_stored_version},
    "no_r4_same_site": {_GET_READABLE_MANIFEST: _read_any_current_version},
    "no_r5_ownership": {f"{_RULES}.is_current": _build_partial_r5_check("owner", "epoch")},
    "no_r5_owner": {f"{_RULES}.is_current": _build_partial_r5_check("owner")},
    "no_r5_epoch": {f"{_RULES}.is_current": _build_partial_r5_check("epoch")},
    "no_r5_unaccepted": {f"{_RULES}.is_current": _build_partial_r5_check("unaccepted")},
    "no_r5_inputs": {f"{_RULES}.is_closed_upstream": lambda *_: True},
    "no_r5_input_digest": {f"{_RULES}.is_closed_upstream": _has_accepted_input_blocks},
    "no_r5_atomic": {"skyledger.ledger.machine.LedgerMachine._accept_checkpoint": _accept_checkpoint_prefix},
    "no_r6_manifest": {f"{_RULES}.is_held_elsewhere": lambda *_: True},
    "no_r6_frontier": {
        f"{_RULES}.is_held_elsewhere": _has_manifest_receipt,
        # The planner's filter and its early copies of borders each satisfy R6 without the ledger's check.
        "skyledger.registry.checkpoints.select_closed_receipts": lambda _campaign, receipts: receipts,
        "skyledger.registry.checkpoints.NEGLIGIBLE_BORDER_RATIO": 0.0,
    },
    "no_r6_fence": {f"{_RULES}.has_void_receipt": lambda *_: False},
    "no_r7_closure": {
        f"{_RULES}.close_downstream": lambda _campaign, _owner, moves: {
            move.block: move.owner for move in moves
        }
    },
    "no_r7_accepted": {f"{_RULES}.is_movable": lambda *_: True},
    "no_r8_readers": {_DESCRIBE_RETENTION: _drop_inputs_of_unaccepted_readers},
    "no_r8_timeout": {_DESCRIBE_RETENTION: _treat_unaccepted_as_revoked},
    "no_r9_epochs": {
        "skyledger.ledger.campaign.Campaign.iterate_done_blocks": lambda campaign, report: [
            (block, job_count)
            for block, _, job_count in report.done_blocks
            if not campaign.records[block].seal
        ]
    },
    "no_r9_stale": {"skyledger.ledger.view.freeze_status": lambda *_: None},
    "no_r10_complete": {f"{_RULES}.list_unaccepted_work": lambda _: []},
    "r10_trusts_receipts": {
        "skyledger.registry.leader.publishing.check_replica_counts": lambda *_: PublishReply(
            [], is_permanent=False
        )
    },
    "no_spool_restore": {"skyledger.registry.spool.RowSpool.restore_files": None},
    "stale_spool_receipts": {"skyledger.raft.leader.Leader.is_current_nonce": lambda *_: True},
    "no_r12_gate": {"skyledger.registry.leader.rejoin_gate.RejoinGate.admit": lambda *_: None},
    "no_r12_rejoin": {_CHECK_SITE_STATE: mock.AsyncMock(return_value=True)},
    "no_r12_majority": {_CHECK_SITE_STATE: _trust_own_state},
    "no_r13": {
        "skyledger.net.validation.PeerValidator.find_mismatch": lambda *_: None,
        # R12.9 would otherwise stop the foreign node before the monitor sees its messages take effect.
        "skyledger.raft.state.NodeState.contradicts_message": lambda *_: False,
    },
    "no_r14": {"skyledger.protocol.codec.check_cluster_version": lambda *_: None},
    "no_r15_backpressure": {"skyledger.worker.outbox.Outbox.find_backlog": lambda _: None},
    "no_r16_probes": {
        "skyledger.store.site_storage.SiteStorage.has_probe": lambda *_: True,
        "skyledger.store.site_storage.SiteStorage.has_files": lambda *_: True,
    },
    "no_r17_retention": {"skyledger.registry.leader.stores.describe_retention": _ignore_successors},
    "no_r18_facts": {"skyledger.worker.record_checks._find_stale_fact": lambda *_: ""},
    "no_r18_upload": {"skyledger.worker.record_uploads.RecordUploads.list_uploads": lambda *_: []},
    "no_r18_receipts": {"skyledger.registry.leader.replication.describe_block_files": _omit_records},
    "no_r20": {
        "skyledger.registry.scheduling.attribution.FailureAttributor._find_unproven_jobs": lambda *_: BitMap()
    },
    "no_r22_read_errors": {"skyledger.raft.frames._read_bytes": _treat_errors_as_corruption},
    "no_r22_history": {  # Only a ledger that is behind the store shows a restore.
        "skyledger.registry.machine.RegistryMachine.has_passed_position": lambda machine, position: (
            position.sequence <= machine.ledger.sequence
        )
    },
    "no_r23_acceptance": {
        f"{_SITE_CAMPAIGN}.get_barrier_manifest": _read_any_current_version,
    },
    "no_r23_local_closure": {f"{_RULES}.close_downstream": _revoke_across_barriers},
    "no_r23_transitive_demand": {
        "skyledger.registry.scheduling.balancing.find_awaited_blocks": _await_local_inputs,
        "skyledger.registry.scheduling.balancing.Balancer._select_extra_blocks": lambda *_: BitMap(),
    },
    "no_r23_own_inputs": {f"{_SITE_CAMPAIGN}.find_missing_barrier_input": _wait_for_whole_phases},
    "no_r23_exclusion": {
        "skyledger.worker.preparation.LeasePreparer._describe_lease": _run_jobs_without_inputs
    },
    "no_approval": {"skyledger.ledger.campaign.Campaign.awaits_approval": lambda *_: False},
    "no_r25_receipts": {"skyledger.ledger.membership.list_void_receipts": lambda *_: []},
    "no_r25_retirement": {
        "skyledger.client.sites.SiteChanger._find_retirement_blocker": mock.AsyncMock(return_value=None),
        "skyledger.ledger.membership._count_dependent_blocks": lambda *_: 0,
    },
    "no_r25_revocation": {"skyledger.ledger.membership._list_open_blocks": lambda *_: []},
    "no_r26_pause": {
        "skyledger.registry.scheduling.dispatch.DispatchMachine._allows_leases": _stop_leases_during_any_pause
    },
    "no_r26_cancellation": {
        "skyledger.ledger.machine.LedgerMachine._revoke_campaign": _revoke_every_open_campaign
    },
    "no_r26_rebuild": {"skyledger.ledger.membership.apply_change": _change_only_latest_campaign},
    "no_r26_sources": {"skyledger.ledger.actions._find_prune_refusal": _protect_only_latest_sources},
    "no_r26_descendants": {"skyledger.ledger.succession._find_conflict": lambda *_: None},
    "no_repair": {"skyledger.registry.leader.receiving.MAX_FETCHES": {Purpose.INPUT: 512, Purpose.REPAIR: 0}},
    "reseal": {
        "skyledger.registry.progress.BlockProgress.record_seal": lambda progress, seal: setattr(
            progress, "seal", seal
        )
    },
    "digest_receipts": {f"{_RULES}.is_held_elsewhere": _has_receipt_of_any_epoch},
    "drain_moves_started_blocks": {
        "skyledger.registry.scheduling.scheduler.Scheduler.is_started": lambda *_: False,
        "skyledger.registry.invariants.InvariantChecker.check_entry": lambda *_: None,
        "skyledger.registry.campaign.SiteCampaign.record_pending_moves": _move_unconditionally,
    },
    "silent_stall": {"skyledger.registry.stalls.StallDetector.update_problems": lambda *_: []},
    "drain_waits_for_nothing": {"skyledger.ledger.outages.describe_drain_blockers": lambda *_: ()},
    "idle_takeover": {
        "skyledger.registry.scheduling.balancing.Balancer.plan_demand": _take_over_only_when_all_is_sealed
    },
}


@contextlib.contextmanager
def apply_mutations(*names: str) -> Iterator[None]:
    with contextlib.ExitStack() as patches:
        for name in names:
            for target, replacement in MUTATIONS[name].items():
                patches.enter_context(mock.patch(target, replacement))
        yield
