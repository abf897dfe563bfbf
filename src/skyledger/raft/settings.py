"""Timeouts and size limits of a Raft group. They affect speed and memory, never safety."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Timing:
    heartbeat_s: float
    election_timeout_s: float


@dataclass(frozen=True, slots=True)
class Limits:
    """Each byte limit may be exceeded by one entry, and `segment_bytes` by one frame."""

    # One append message or snapshot chunk. At 1 MiB, catch-up from disk is slower than a saturated leader.
    batch_bytes: int = 8 << 20
    window_bytes: int = 32 << 20  # Sent to one follower and not yet durable there.
    backlog_bytes: int = 128 << 20  # Proposed, and not yet both applied and durable on the leader.
    cache_bytes: int = 32 << 20  # Durable payloads kept in memory.
    segment_bytes: int = 64 << 20
