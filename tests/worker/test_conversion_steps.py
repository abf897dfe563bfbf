"""An async function's small tables are encoded on its event loop, in steps between which other calls run."""

import asyncio
from itertools import pairwise
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

from skyledger import BatchResult, PatchBatch
from skyledger.formats.catalog import decode_table
from skyledger.pipeline.inputs import NO_INPUTS
from skyledger.pipeline.loader import CallStyle, FunctionStage
from skyledger.plan.healpix import compute_centers
from skyledger.specs.pipeline import StageSpec
from skyledger.worker.calls import StageJobs
from skyledger.worker.function_calls import FunctionCall

JOB_COUNT = 40
PATCHES = np.arange(JOB_COUNT)
RA, DEC = compute_centers(PATCHES, 7)


def build_catalogs(patches, row_count=1):
    return [pa.table({"ra": [RA[patch]] * row_count, "dec": [DEC[patch]] * row_count}) for patch in patches]


@pytest.fixture
def to_thread(monkeypatch):
    monkeypatch.setattr(asyncio, "to_thread", spy := mock.Mock(wraps=asyncio.to_thread))
    return spy


def run_generator(result, job_count=JOB_COUNT):
    """Return each emitted result with the event loop's iteration, and the jobs to run again."""

    async def yield_result(_):
        yield result

    def count_iteration():
        iterations.append(asyncio.get_running_loop().call_soon(count_iteration))

    async def run_call():
        count_iteration()
        return await FunctionCall(jobs, lambda results: emitted.append((len(iterations), results))).run()

    config = StageSpec(("coadd", "catalog"), batch_function="a:b")
    stage = FunctionStage(config, yield_result, CallStyle.ASYNC_GENERATOR)
    jobs = StageJobs(stage, PatchBatch(PATCHES, RA, DEC, NO_INPUTS, 7, "lyra", 1, {}), PATCHES[:job_count])
    emitted, iterations = [], []
    return emitted, asyncio.run(run_call())


def test_burst_of_small_tables_needs_no_thread_and_keeps_each_jobs_outputs(to_thread):
    order = PATCHES[::-1]
    errors = ["no stars" if patch == 3 else None for patch in order]
    emitted, unfinished = run_generator(
        BatchResult({"coadd": order, "catalog": build_catalogs(order)}, errors, order)
    )
    assert (to_thread.call_count, unfinished) == (0, [])
    assert len({iteration for iteration, _ in emitted}) == len(emitted) > 2
    assert np.array_equal(np.concatenate([results.indexes for _, results in emitted]), order)
    for _, results in emitted:
        assert bytes(results.outputs["coadd"].data) == results.indexes.tobytes()
        assert results.indexes[list(results.failures)].tolist() == [3] * (3 in results.indexes)
        data, sizes = results.outputs["catalog"]
        ends = np.frombuffer(sizes, np.int64).cumsum()
        leaves = filter(None, (data[start:end] for start, end in pairwise([0, *ends])))
        patches = [decode_table(leaf)["patch"][0].as_py() for leaf in leaves]
        assert patches == [patch for patch in results.indexes if patch != 3]


def test_large_table_is_encoded_in_a_thread(to_thread):
    emitted, _ = run_generator({"coadd": [b""], "catalog": build_catalogs([0], 50_000)}, job_count=1)
    assert (to_thread.call_count, emitted[0][1].leaves[0].row_count) == (1, 50_000)


@pytest.mark.parametrize("coadd_count", [JOB_COUNT - 1, JOB_COUNT + 1])
def test_column_of_the_wrong_length_is_refused_for_all_jobs(coadd_count):
    emitted, unfinished = run_generator({"coadd": [b""] * coadd_count, "catalog": build_catalogs(PATCHES)})
    assert (emitted, sum(map(len, unfinished))) == ([], JOB_COUNT)
