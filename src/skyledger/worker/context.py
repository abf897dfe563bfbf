"""What the parts of a worker share. Each campaign has a copy with its own `faults` and `loader`."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from skyledger.net.leader import LeaderClient
from skyledger.net.retries import RetryBudget
from skyledger.protocol.resources import (
    Resources,
    count_concurrent_jobs,
)
from skyledger.protocol.software import derive_record_key
from skyledger.specs.pipeline import AllowedPipeline
from skyledger.store.client import StoreClient
from skyledger.worker.faults import LocalFaults
from skyledger.worker.loading import CampaignLoader
from skyledger.worker.polling import Poller
from skyledger.worker.processes.runner import AttemptRunner
from skyledger.worker.row_replication import RowReplicator
from skyledger.worker.shared_slots import SharedSlots


@dataclass(frozen=True, slots=True)
class WorkerContext:
    worker_id: str  # Unique to one start of the process.
    site: str
    slot_count: int
    resources: Resources
    get_allowed_pipelines: Callable[[], tuple[AllowedPipeline, ...]]  # From the reloaded cluster file.
    pipeline_path: Path | None
    front_end: LeaderClient
    row_replicator: RowReplicator
    stores: StoreClient
    home_store: str | None
    store_names: list[str]  # In this worker's own order of preference.
    poller: Poller
    retry_budget: RetryBudget
    faults: LocalFaults
    loader: CampaignLoader
    allows_in_worker: bool  # False if this process may have credentials for the site's storage.
    shared_runner: AttemptRunner | None  # Runs the jobs of all workers, if the process has several.
    get_cluster_id: Callable[[], str | None]
    stage_names: tuple[str, ...] = ()  # From `--stages`. Empty means all.
    shared_slots: SharedSlots = field(default_factory=SharedSlots)

    @property
    def variable_key(self) -> bytes:
        return derive_record_key(self.get_cluster_id())

    def count_concurrent_jobs(self, job: Resources) -> int:
        return count_concurrent_jobs(self.slot_count, self.resources, job)

    @property
    def ring_position(self) -> int | None:
        """The `FileRef.ring_position` of the packs that this worker writes."""
        return self.stores.get_ring_position(
            self.home_store or (self.front_end.target if self.stores.is_large_site else None)
        )
