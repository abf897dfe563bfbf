"""Versioned MessagePack for the entries and snapshots of the replicated state machines."""

from collections.abc import Callable, Mapping
from typing import Any, Generic, TypeVar

import msgspec
from pyroaring import BitMap

from skyledger.plan.graph import BlockGraph
from skyledger.specs.stored import remove_later_fields
from skyledger.system.errors import NodeRefusedError
from skyledger.system.version import INITIAL_CLUSTER_VERSION, check_cluster_version, get_max_cluster_version

ValueT = TypeVar("ValueT")


class Codec(Generic[ValueT]):
    """An array of the one-byte cluster version and the value. A `BitMap` is in its portable serialization.

    `migrations[n]` rewrites an untyped value of version `n` into one of version `n + 1`. Appended fields
    need no migration.
    """

    def __init__(
        self, name: str, value_type: Any, migrations: Mapping[int, Callable[[Any], Any]] | None = None
    ) -> None:
        self._name = name
        self._migrations = sorted((migrations or {}).items())
        self._encoder = msgspec.msgpack.Encoder(enc_hook=serialize_jobs)
        self._decoder = msgspec.msgpack.Decoder(value_type, dec_hook=lambda _, data: BitMap.deserialize(data))

    def encode(self, value: ValueT, version: int = INITIAL_CLUSTER_VERSION) -> bytes:
        """Return bytes that every build with `version` reads whole."""
        is_latest = version == get_max_cluster_version()
        return self._encoder.encode((version, value if is_latest else remove_later_fields(value, version)))

    def decode(self, data: bytes) -> ValueT:
        version, body = read_version(data), memoryview(data)[2:]
        check_cluster_version(self._name, version)
        for source_version, migrate_value in self._migrations:
            if version <= source_version:
                body = memoryview(self._encoder.encode(migrate_value(msgspec.msgpack.decode(body))))
        try:
            value: ValueT = self._decoder.decode(body)
        except msgspec.ValidationError as error:
            raise NodeRefusedError(
                f"{self._name} of version {version} does not have this build's layout: {error}; "
                "install the skyledger that the other registry nodes run"
            ) from error
        return value


def read_version(data: bytes) -> int:
    """Return the version of an encoded entry or snapshot. An entry keeps the meaning of its own version."""
    return data[1]


def serialize_jobs(jobs: BitMap) -> bytes:
    jobs.run_optimize()
    return jobs.serialize()


def check_block(graph: BlockGraph, block: int) -> None:
    if not 0 <= block < graph.block_count:
        raise ValueError(f"the plan has no block {block}; its block count is {graph.block_count}")


def decode_jobs(graph: BlockGraph, block: int, data: bytes) -> BitMap:
    """Raise `ValueError` unless `data` is a serialized set of jobs of `block`."""
    check_block(graph, block)
    try:
        jobs = BitMap.deserialize(data)
    except (ValueError, IndexError) as error:
        raise ValueError(f"the jobs of block {block} are not a serialized bitmap") from error
    if jobs and jobs.max() >= graph.job_counts[block]:
        raise ValueError(f"block {block} has no job {jobs.max()}; its job count is {graph.job_counts[block]}")
    return jobs
