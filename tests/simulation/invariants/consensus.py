"""R11 and R12, as seen on the wire, on the disks and in the state machines."""

from collections import Counter

from skyledger.raft.messages import Append, Heartbeat, Message, SnapshotChunk
from skyledger.raft.quorum import Status
from tests.simulation.invariants.files import RegistryDisk, get_site
from tests.simulation.invariants.violations import check_rule


class GroupChecker:
    """One Raft group: the ledger, or one site's registry."""

    def __init__(self, name: str, disks: dict[str, RegistryDisk]) -> None:
        self._name = name
        self._disks = disks
        self._node_counts = Counter(map(get_site, disks))
        self._applied: dict[int, tuple[bytes, object]] = {}
        self._last_index = 0
        self._leaders: dict[int, tuple[str, int]] = {}
        self._boot_counts: dict[int, int] = {}  # By nonce.
        self._logged_nonces: set[int] = set()

    def check_entry(self, node: str, index: int, data: bytes, state: object) -> bool:
        """Compare `data` and the resulting `state` with other replicas. Return whether `node` is first."""
        if index <= self._last_index:
            expected_data, expected_state = self._applied.get(index, (None, None))
            check_rule(
                "R11", data == expected_data, "%s applied another %s entry %d", node, self._name, index
            )
            check_rule(
                "P1",
                state == expected_state,
                "%s has %s at %d; expected %s",
                node,
                state,
                index,
                expected_state,
            )
            return False
        self._applied[index], self._last_index = (data, state), index
        holders = [
            name for name, disk in self._disks.items() if disk.synced_bytes[self._name].rfind(data) >= 0
        ]
        counts = Counter(map(get_site, holders))
        site_count = sum(2 * counts[site] > node_count for site, node_count in self._node_counts.items())
        has_quorum = 2 * site_count > len(self._node_counts)
        check_rule("R11", has_quorum, "%s entry %d is fsynced only on %s", self._name, index, holders)
        return True

    def check_message(self, message: Message, boot_count: int) -> None:
        """Check a message that a node sends after its machine has booted `boot_count` times."""
        body, sender = message.body, (message.sender, message.nonce)
        if isinstance(body, Append):
            for _, nonces in body.entries:
                self._logged_nonces.update(nonces.values() if nonces else ())
        elif isinstance(body, SnapshotChunk):
            self._logged_nonces.update(body.nonces.values())
        elif isinstance(body, Heartbeat):
            leader = self._leaders.setdefault(message.term, sender)
            check_rule("R11", leader == sender, "%s and %s both lead term %d", leader, sender, message.term)
        is_new = self._boot_counts.setdefault(message.nonce, boot_count) == boot_count
        is_justified = message.status is not Status.VOTER or message.nonce in self._logged_nonces
        check_rule(
            "R12",
            is_new and is_justified,
            "%s reuses a nonce after a reboot, or votes before it is logged",
            sender,
        )
