"""Versioned MessagePack for the entries and snapshots of the replicated state machines."""

from typing import Any, Generic, TypeVar

import msgspec
from pyroaring import BitMap

from skyledger.plan.graph import BlockGraph
from skyledger.system.errors import SkyledgerError

ValueT = TypeVar("ValueT")


class Codec(Generic[ValueT]):
    """An array of a one-byte version and the value. A `BitMap` is stored in its portable serialization."""

    def __init__(self, name: str, value_type: Any, version: int) -> None:
        self._name = name
        self._version = version
        self._encoder = msgspec.msgpack.Encoder(enc_hook=serialize_jobs)
        self._decoder = msgspec.msgpack.Decoder(value_type, dec_hook=lambda _, data: BitMap.deserialize(data))

    def encode(self, value: ValueT) -> bytes:
        return self._encoder.encode((self._version, value))

    def decode(self, data: bytes) -> ValueT:
        if data[1] != self._version:
            raise SkyledgerError(f"{self._name} has format version {data[1]}; expected {self._version}")
        value: ValueT = self._decoder.decode(memoryview(data)[2:])
        return value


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
