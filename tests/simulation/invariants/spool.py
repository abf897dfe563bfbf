"""P1 and R12.8 for rows that are outside the log, as seen on the disks."""

from collections import defaultdict

from msgspec.structs import replace

from skyledger.protocol.work import Completion
from tests.simulation.invariants.files import RegistryDisk, get_site
from tests.simulation.invariants.ledger import LedgerChecker
from tests.simulation.invariants.violations import check_rule


def _format_path(completion: Completion) -> str:
    return f"spool/{completion.block}.{completion.epoch}.{completion.spooled.digest}.{completion.campaign}"


class SpoolChecker:
    def __init__(self, disks: dict[str, RegistryDisk], ledger: LedgerChecker) -> None:
        self.needed_completions: list[Completion] = []  # Each has the first outcome of some job.
        self._disks = disks
        self._ledger = ledger
        self._voter_nonces: defaultdict[str, list[int]] = defaultdict(list)

    def load_rows(self, site: str, completion: Completion) -> Completion:
        """Check a completion that has just been committed, and return it with its rows."""
        path, holders = _format_path(completion), completion.spooled.holders
        copies = [rows for node in holders if (rows := self._disks[node].synced_rows.get(path))]
        node_count = sum(get_site(node) == site for node in self._disks)
        check_rule("P1", 2 * len(copies) > node_count, "%s is done with %d copies", path, len(copies))
        for node, nonce in holders.items():
            is_outdated = nonce in self._voter_nonces[node][:-1]
            check_rule("R12.8", not is_outdated, "%s counts on %s from before its restart", path, node)
        return replace(completion, rows=memoryview(copies[0]))

    def check_voter(self, node: str, nonce: int) -> None:
        if nonce in self._voter_nonces[node]:
            return
        self._voter_nonces[node].append(nonce)
        for completion in self.needed_completions:
            view, path = self._ledger.facts[completion.campaign], _format_path(completion)
            record = view.records[completion.block]
            is_open = record.epoch == completion.epoch and not (record.seal or view.is_closed)
            if is_open and node in completion.spooled.holders:
                check_rule("R12.8", self._disks[node].is_durable(path), "%s votes without %s", node, path)
