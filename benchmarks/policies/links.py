"""A fluid model of one direction between two sites, with the stores' priorities."""

from collections.abc import Callable
from dataclasses import dataclass, field

from skyledger.handoff.queue import CHECKPOINT_SHARE
from skyledger.protocol.storage import Purpose

PAYLOAD_SHARE = 0.9  # Of a link's rate. The rest is TLS, consensus, reports and gaps between requests.


@dataclass(eq=False)
class Download:
    block: int
    epoch: int
    size: float = 0.0
    received_bytes: float = 0.0
    priorities: dict[Purpose, float] = field(default_factory=dict)
    callbacks: list[Callable[[], None]] = field(default_factory=list)
    link: "Link | None" = None


class Link:
    def __init__(self, mbit_s: float) -> None:
        self.mbit_s = mbit_s
        self.downloads: list[Download] = []
        self.byte_counts = dict.fromkeys((Purpose.INPUT, Purpose.CHECKPOINT), 0.0)

    def transmit_bytes(self, duration_s: float) -> None:
        budget = PAYLOAD_SHARE * self.mbit_s * 125_000 * duration_s
        unused = self._serve_purpose(Purpose.CHECKPOINT, CHECKPOINT_SHARE * budget)
        unused = self._serve_purpose(Purpose.INPUT, (1 - CHECKPOINT_SHARE) * budget + unused)
        self._serve_purpose(Purpose.CHECKPOINT, unused)

    def remove_download(self, download: Download) -> None:
        self.downloads.remove(download)
        callbacks, download.callbacks, download.link = download.callbacks, [], None
        for callback in callbacks:
            callback()

    def _serve_purpose(self, purpose: Purpose, budget: float) -> float:
        """Return the unused bytes of `budget`."""
        waiting = [item for item in self.downloads if purpose in item.priorities]
        for download in sorted(waiting, key=lambda item: -item.priorities[purpose]):
            byte_count = min(budget, download.size - download.received_bytes)
            self.byte_counts[min(download.priorities)] += byte_count
            download.received_bytes += byte_count
            if (budget := budget - byte_count) <= 0:
                break
            download.received_bytes = download.size
            self.remove_download(download)
        return budget
