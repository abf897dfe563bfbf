"""Recomputes the `input_count` and `input_digest` of a block's jobs from the manifests that it reads."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from skyledger.formats.digests import DIGEST_DTYPE, Digests, combine_input_digests, compute_input_digests
from skyledger.formats.manifest import OutputLocations
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.job_inputs import JobInputs

# Takes a source block and names of its outputs, like `Manifest.read_locations`.
LocationReader = Callable[[int, Sequence[str]], OutputLocations]


def hash_block_inputs(
    expander: PlanExpander, block: int, read_locations: LocationReader, expanded: Mapping[str, JobInputs] = {}
) -> tuple[NDArray[np.int64], Digests, NDArray[np.bool_]]:
    """Return both columns, and whether each job lacks a remaining input from some source (R23.4).

    The stage of `block` must have a source. `expanded` has the inputs that the caller knows, by source.
    """
    graph = expander.plan.graph
    sources = [
        _hash_source(expanded.get(source) or expander.expand_inputs(block, source), names, read_locations)
        for source, names in expander.plan.pipeline.get_inputs(graph.get_stage_name(block)).items()
    ]
    lacks_input = np.zeros(graph.job_counts[block], np.bool_)
    for counts, _ in sources:
        lacks_input |= counts == 0
    counts, digests = combine_input_digests(sources)
    return np.broadcast_to(counts, len(lacks_input)), np.broadcast_to(digests, len(lacks_input)), lacks_input


def _hash_source(
    inputs: JobInputs, names: Sequence[str], read_locations: LocationReader
) -> tuple[NDArray[np.int64], Digests]:
    digests = {name: np.empty(len(inputs.job), DIGEST_DTYPE) for name in names}
    is_excluded = np.empty(len(inputs.job), np.bool_)
    for block, rows in inputs.group_by_block():
        locations, jobs = read_locations(block, names), inputs.job[rows]
        is_excluded[rows] = locations.is_excluded[jobs]
        for name, column in digests.items():
            column[rows] = locations.outputs[name].sha256[jobs]
    offsets = inputs.offsets[:2] if inputs.is_shared else inputs.offsets
    return compute_input_digests(digests, is_excluded, offsets, inputs.rows)
