"""The bytes that a campaign has yet to send between sites, including those of jobs that have not run."""

import itertools
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign
from skyledger.plan.workload import MANIFEST_BYTES_PER_OUTPUT
from skyledger.protocol.sites import JobBytes, SiteReport

# By source and target site. A target of None stands for second copies, which any site can take.
LinkBytes = defaultdict[tuple[str, str | None], float]


@dataclass
class PendingTransfers:
    """Omits frontiers, which shrink on a slow link, and count once they are in its backlog."""

    # Of jobs that are not done, and of deferred offers.
    future_bytes: LinkBytes = field(default_factory=lambda: defaultdict(float))
    # Of all unaccepted jobs. Some of these have already been sent.
    unaccepted_bytes: LinkBytes = field(default_factory=lambda: defaultdict(float))
    # By source site: the second copy of a mean block, which cannot overlap the last jobs.
    last_block_bytes: dict[str, float] = field(default_factory=dict)
    unmeasured_stages: list[str] = field(default_factory=list)  # The size of their outputs is unknown.


class TransferCounter:
    def __init__(self, ledger: Campaign) -> None:
        self.ledger = ledger
        self._stage_blocks = {name: BitMap(blocks) for name, blocks in ledger.graph.stage_blocks.items()}
        self._ownership_sequence = -1
        # By site: the other sites' blocks that it reads over a local edge, and those that it reads at all.
        self._imports: dict[str, tuple[BitMap, BitMap]] = {}

    def count_transfers(self, reports: Mapping[str, SiteReport]) -> PendingTransfers:
        ledger, transfers = self.ledger, PendingTransfers()
        self._update_imports()
        done_counts = {site: dict(ledger.iterate_done_blocks(item)) for site, item in reports.items()}
        for stage, stage_blocks in self._stage_blocks.items():
            if not ledger.count_unaccepted_jobs(stage):
                continue
            if (sizes := _average_sizes(ledger, reports, stage)) is None:
                transfers.unmeasured_stages.append(stage)
                continue
            for site, counts in done_counts.items():
                if blocks := ledger.unaccepted_blocks[site] & stage_blocks:
                    self._add_blocks(transfers, site, stage, blocks, counts, sizes)
        for site, report in reports.items():
            if report.campaign == ledger.name:
                transfers.future_bytes[site, None] += report.capacity.copy_backlog.deferred_bytes
        return transfers

    def _add_blocks(
        self,
        transfers: PendingTransfers,
        site: str,
        stage: str,
        blocks: BitMap,
        done_counts: Mapping[int, int],
        sizes: JobBytes,
    ) -> None:
        """`blocks` are the unaccepted ones of `stage` at `site`."""
        ledger, started = self.ledger, blocks & BitMap(done_counts.keys())

        def count_jobs(subset: BitMap) -> tuple[int, int]:
            return ledger.count_jobs(subset), sum(map(done_counts.__getitem__, subset & started))

        def add_bytes(target: str | None, job_count: int, done_count: int, job_bytes: float) -> None:
            transfers.unaccepted_bytes[site, target] += job_count * job_bytes
            transfers.future_bytes[site, target] += (job_count - done_count) * job_bytes

        copy_bytes = sizes.published + MANIFEST_BYTES_PER_OUTPUT * len(ledger.pipeline.stages[stage].outputs)
        exported = BitMap()
        for target, (local_imports, all_imports) in self._imports.items():
            if subset := blocks & all_imports:
                add_bytes(target, *count_jobs(subset), copy_bytes)
                add_bytes(target, *count_jobs(subset & local_imports), sizes.input)
                exported |= subset
        if ledger.spec.required_site_count > 1:
            job_count = ledger.totals[site].count_unaccepted_jobs(stage)
            done_count = sum(map(done_counts.__getitem__, started))
            exported_count, exported_done_count = count_jobs(exported)
            add_bytes(None, job_count - exported_count, done_count - exported_done_count, copy_bytes)
            if done_count < job_count:
                block_bytes = job_count / len(blocks) * copy_bytes
                transfers.last_block_bytes[site] = max(block_bytes, transfers.last_block_bytes.get(site, 0.0))

    def _update_imports(self) -> None:
        ledger, graph = self.ledger, self.ledger.graph
        if self._ownership_sequence != ledger.ownership_sequence:
            self._ownership_sequence, self._imports = ledger.ownership_sequence, {}
            for site, blocks in ledger.unaccepted_blocks.items():
                local, barrier = (
                    BitMap(itertools.chain.from_iterable(map(edges.__getitem__, blocks))) - blocks
                    for edges in (graph.inputs, graph.barrier_inputs)
                )
                self._imports[site] = local, local | barrier


def _average_sizes(ledger: Campaign, reports: Mapping[str, SiteReport], stage: str) -> JobBytes | None:
    capacities = (report.capacity for report in reports.values() if report.campaign == ledger.name)
    sizes = [item.job_bytes[stage] for item in capacities if stage in item.job_bytes]
    return JobBytes(*(sum(values) / len(sizes) for values in zip(*sizes, strict=True))) if sizes else None
