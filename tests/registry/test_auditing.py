import asyncio
from unittest.mock import AsyncMock, MagicMock

from skyledger.protocol.storage import Availability
from skyledger.registry.leader import auditing
from skyledger.registry.replica_checks import RepairResult
from skyledger.system.events import EventSource
from tests.ledger.fixtures import BORDER, I0, I1, NORTHMOOR, build_seal
from tests.registry.fixtures import SiteHarness
from tests.store.harness import simulate_test


class AuditHarness:
    """An auditor whose repairs succeed at once, except those of `slow_blocks`."""

    def __init__(self, site):
        self.tokens, self.slow_blocks, self.started_blocks = {"store": 1}, set(), []
        context = MagicMock(
            machine=site.machine, site=NORTHMOOR, observe_entries=site.machine.observers.append
        )
        context.start_task = lambda function, *arguments: asyncio.create_task(function(*arguments))
        monitor = AsyncMock(
            get_contents_tokens=self.tokens.copy, list_unavailable_holders=list, count_unverified_files=dict
        )
        monitor.file_missed = EventSource()
        monitor.wait_for_expired_admissions.return_value = set()
        self.auditor = auditing.Auditor(context, AsyncMock(repair_block=self._repair_block), monitor)
        self.auditor.start()

    async def _repair_block(self, _campaign, block):
        if block != auditing.DOCUMENTS_BLOCK:
            self.started_blocks.append(block)
        while block in self.slow_blocks:
            await asyncio.sleep(0.1)
        return RepairResult(Availability.HELD)

    async def count_pending_blocks(self):
        self.auditor.count_pending_blocks()  # Observes `tokens`.
        await asyncio.sleep(1)
        return self.auditor.count_pending_blocks()


@simulate_test
async def test_restored_site_checks_an_accepted_block_that_it_has_not_sealed():
    harness = AuditHarness(site := SiteHarness())
    harness.slow_blocks = {I0, I1}
    site.ledger.accept_blocks(NORTHMOOR, site.seal_block(I0), build_seal(I1))
    site.copy_ledger()
    assert await harness.count_pending_blocks() == 1
    assert I1 in harness.started_blocks


@simulate_test
async def test_store_change_repeats_running_checks_and_done_jobs_do_not_wait_for_them(monkeypatch):
    monkeypatch.setattr(auditing, "AUDIT_CONCURRENCY", 1)
    site = SiteHarness()
    site.ledger.accept_blocks(NORTHMOOR, site.seal_block(I0))
    site.copy_ledger()
    site.complete_jobs(BORDER, [0])
    harness = AuditHarness(site)
    harness.slow_blocks = {I0}
    assert await harness.count_pending_blocks() == 0
    harness.started_blocks.clear()
    harness.tokens["store"] += 1
    assert (await harness.count_pending_blocks(), harness.started_blocks) == (1, [BORDER])
    harness.slow_blocks.clear()
    assert (await harness.count_pending_blocks(), harness.started_blocks) == (0, [BORDER, I0])
