"""One site's real state machine, queue, checkpoint planner and reassignment machine, with modelled I/O."""

import hashlib
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

from pyroaring import BitMap

from benchmarks.policies.links import Download
from benchmarks.policies.slots import Slots
from skyledger.protocol.files import FileKind, FileRef, Seal, hash_manifests
from skyledger.protocol.ledger import AddHolder, Checkpoint, Command, Receipt
from skyledger.protocol.sites import Capacity, Offer, SiteReport
from skyledger.protocol.storage import Purpose
from skyledger.protocol.work import Completion
from skyledger.registry.block_states import BlockState
from skyledger.registry.checkpoints import CheckpointPlanner
from skyledger.registry.entries import ENTRY_CODEC, BlockSealed, Entry, PendingReassignment
from skyledger.registry.leader.receiving import rank_offer
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.outbound import Handoff
from skyledger.registry.scheduling import reassignment

if TYPE_CHECKING:
    from benchmarks.policies.model import Model

SEAL_S = 0.2
# In round trips between sites.
OFFER_LATENCY = 3.0
RECEIPT_LATENCY = 1.0
COMMIT_LATENCY = 2.5


class Site:
    def __init__(self, model: "Model", name: str, slot_count: int) -> None:
        self.name = name
        self.is_connected = self.is_running = True
        self.report = SiteReport(name)
        self._model = model
        self._machine = RegistryMachine(name)
        self._copy_ledger()
        self.campaign = self._machine.campaigns[model.campaign.name]
        self.slots = Slots(self.campaign, slot_count, model.draw_durations)
        self._machine.observers.append(lambda entry: self.slots.scheduler.observe_entry(entry, 0.0))
        self._planner = CheckpointPlanner(self.campaign, model.store_counts)
        self._reassignment = reassignment.ReassignmentMachine(self._machine, self.campaign)
        self.downloads: dict[tuple[int, int, bool], Download] = {}  # By block, epoch and `is_input`.
        self._inputs_sequence, self._missing_inputs = -1, BitMap()
        self._proposals: set[type] = set()

    def run_jobs(self) -> None:
        campaign, model = self.campaign, self._model
        for block, jobs in self.slots.finish_jobs(model.now):
            epoch, digest = campaign.ledger.records[block].epoch, hash_manifests(campaign.get_inputs(block))
            self._apply_entry(Completion(campaign.name, block, epoch, jobs.serialize(), digest, 0, [], b""))
            if campaign.get_block_state(block) is BlockState.DONE:
                model.schedule_call(SEAL_S, partial(self._seal_block, block, epoch, digest))
        self.slots.scheduler.handle_tick(model.now, can_checkpoint=self.is_connected)
        self.slots.start_jobs(model.now)

    def run_services(self) -> None:
        campaign, now = self.campaign, self._model.now
        self._copy_ledger()
        self.report = self._build_report()
        live_sites = {name: site for name, site in self._model.sites.items() if site.is_connected}
        for name, site in live_sites.items():
            backlog_bytes = site.report.inbound_links.get(self.name, {}).get("backlog_bytes", 0)
            self._planner.record_traffic(name, site.report.sum_received_bytes(self.name), now, backlog_bytes)
        self._planner.set_fenced_sites(self._machine.ledger.site_modes.all_fenced)
        peers = [name for name in live_sites if name != self.name]
        for handoff in self._planner.start_handoffs(peers, now, self.slots.scheduler.queue.ranks):
            on_end = partial(self._call_after, RECEIPT_LATENCY, self._end_handoff, handoff)
            self._call_after(OFFER_LATENCY, live_sites[handoff.site].fetch_block, handoff.offer, on_end)
        if blocks := self._planner.select_checkpoint():
            self._propose_command(Checkpoint(campaign.name, blocks))
        if holdings := campaign.list_undeclared_holdings():
            self._propose_command(AddHolder(campaign.name, holdings))
        self._fetch_missing_inputs()
        if self._proposals <= {Checkpoint, AddHolder}:
            reports = {name: site.report for name, site in live_sites.items()}
            silent_seconds = {name: now - since for name, since in self._model.silent_since.items()}
            self._handle_event(
                reassignment.SitesObserved(reports, silent_seconds, True, self.slots.scheduler)
            )

    def fetch_block(self, offer: Offer, on_end: Callable[[], None]) -> None:
        seal, manifest = offer.seal, offer.seal.manifest
        sizes = {(manifest.block, manifest.epoch, False): manifest.size + seal.published_bytes}
        if offer.with_inputs:
            sizes[manifest.block, manifest.epoch, True] = seal.input_bytes
        pending = set(sizes)

        def end_download(key: tuple[int, int, bool]) -> None:
            pending.remove(key)
            if not pending:
                if all(self.downloads[key].received_bytes >= size for key, size in sizes.items()):
                    self._apply_entry(Receipt(seal, self.name, offer.with_inputs))
                on_end()

        for key, size in sizes.items():
            self.request_bytes(key, size, partial(end_download, key), rank_offer(offer))

    def request_bytes(
        self, key: tuple[int, int, bool], size: int, on_end: Callable[[], None], rank: float = 0.0
    ) -> None:
        model, block = self._model, key[0]
        download = self.downloads.setdefault(key, Download(*key[:2]))
        download.size = size
        if self.campaign.has_assigned_reader(block):
            download.priorities[Purpose.INPUT] = self.slots.scheduler.queue.compute_input_priority(block)
        else:
            download.priorities[Purpose.CHECKPOINT] = max(
                rank, download.priorities.get(Purpose.CHECKPOINT, 0)
            )
        record = model.campaign.records[block]
        holders = set(record.holders or [record.owner]) - {self.name}
        sources = [name for name, site in model.sites.items() if name in holders and site.is_connected]
        if download.link is None and download.received_bytes < size and sources and self.is_connected:
            download.link = model.links[sources[0], self.name]
            download.link.downloads.append(download)
        if download.link:
            download.callbacks.append(on_end)
        else:
            on_end()

    def _fetch_missing_inputs(self) -> None:
        campaign = self.campaign
        graph, sequence = campaign.graph, campaign.ledger.ownership_sequence
        if self._inputs_sequence != sequence:
            self._inputs_sequence, blocks = sequence, campaign.ledger.unaccepted_blocks[self.name]
            self._missing_inputs = BitMap(source for block in blocks for source in graph.all_inputs[block])
        for block in self._missing_inputs & campaign.ledger.accepted_blocks:
            record, with_inputs = (
                campaign.ledger.records[block],
                any(map(campaign.is_assigned, graph.readers[block])),
            )
            if campaign.holds_accepted_block(
                record, with_inputs=with_inputs
            ) or not campaign.has_assigned_reader(block):
                self._missing_inputs.remove(block)
            else:
                download = self.downloads.get((block, record.epoch, with_inputs))
                if not (download and download.link and Purpose.INPUT in download.priorities):
                    self.fetch_block(Offer(record.seal, with_inputs), lambda: None)

    def _end_handoff(self, handoff: Handoff) -> None:
        receiver, offer = self._model.sites[handoff.site], handoff.offer
        if receipt := receiver.campaign.get_receipt(offer.seal.manifest, with_inputs=offer.with_inputs):
            self._planner.finish_handoff(handoff, receipt, self._model.now)
        else:
            self._planner.fail_handoff(handoff, "revoked or unreachable", self._model.now)

    def _seal_block(self, block: int, epoch: int, inputs_digest: bytes) -> None:
        manifest_bytes, input_bytes, published_bytes = self._model.compute_block_bytes(block)
        digest = hashlib.sha256(f"{block} {epoch}".encode()).digest()
        manifest = FileRef(self.campaign.name, block, epoch, FileKind.MANIFEST, digest, manifest_bytes)
        self._apply_entry(BlockSealed(Seal(manifest, inputs_digest, input_bytes, published_bytes, 0, 1, 0)))

    def _build_report(self) -> SiteReport:
        campaign, scheduler = self.campaign, self.slots.scheduler
        records = campaign.ledger.records
        return SiteReport(
            self.name,
            ledger_sequence=self._machine.ledger.sequence,
            campaign=campaign.name,
            done_blocks=tuple(
                (block, records[block].epoch, len(item.done)) for block, item in campaign.progress.items()
            ),
            capacity=Capacity(
                slot_count=self.slots.slot_count,
                can_work=self.slots.slot_count > 0,
                is_known=True,
                has_runnable_jobs=scheduler.queue.has_jobs,
                job_seconds=scheduler.estimate_slot_seconds(),
                speed_factor=scheduler.throughput.speed_factor,
            ),
            inbound_links={
                source: {
                    "input_bytes": int(sum(link.byte_counts.values())),
                    "backlog_bytes": int(sum(item.size - item.received_bytes for item in link.downloads)),
                }
                for (source, target), link in self._model.links.items()
                if target == self.name
            },
        )

    def _handle_event(self, event: reassignment.Event) -> None:
        for instruction in self._reassignment.handle_event(event, self._model.now):
            match instruction:
                case reassignment.WithholdBlocks(blocks):
                    self.slots.scheduler.queue.withhold_blocks(blocks)
                case PendingReassignment():
                    self._apply_entry(instruction)
                    self._handle_event(reassignment.MovesCommitted())
                case _:
                    self._propose_command(instruction)

    def _propose_command(self, command: Command) -> None:
        def commit_command() -> None:
            self._proposals.remove(type(command))
            if self.is_connected:
                self._model.apply_command(self.name, command)

        if type(command) not in self._proposals:
            self._proposals.add(type(command))
            self._call_after(COMMIT_LATENCY, commit_command)

    def _call_after(self, round_trip_count: float, function: Callable[..., None], *arguments: object) -> None:
        self._model.schedule_call(round_trip_count * self._model.round_trip_s, partial(function, *arguments))

    def _copy_ledger(self) -> None:
        if self._machine.ledger.sequence < (ledger := self._model.ledger.ledger).sequence:
            self._apply_entry(ledger.build_delta(self._machine.ledger.sequence))

    def _apply_entry(self, entry: Entry) -> None:
        self._machine.apply(next(self._model.sequences), ENTRY_CODEC.encode(entry))
