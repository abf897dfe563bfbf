"""The control protocol of an emulator process: JSON lines on the socket that is its standard input.

The parent sends one `LinkSpec`, then any number of `Command`s. Each line is answered with the byte
counters by "source>target". Both ends always run the same installed code.
"""

import msgspec


class LinkSpec(msgspec.Struct, frozen=True):
    sites: tuple[str, str]
    port: int
    nodes: dict[str, tuple[str, str]]  # (site, name) by "host:port". All other targets are refused.
    round_trip_ms: float
    mbit_s: float


class Conditions(msgspec.Struct, frozen=True):
    """The combined effect of all active faults on one link."""

    cut_sources: tuple[str, ...] = ()  # Sites whose outgoing traffic is dropped.
    isolated_nodes: tuple[str, ...] = ()
    limit_mbit_s: float | None = None


class Command(msgspec.Struct, frozen=True):
    conditions: Conditions | None = None
    resets_connections: bool = False
