"""A job's output is the value that it returned, although a concurrent call reuses the buffer."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest

from skyledger import PatchBatch
from skyledger.pipeline.inputs import NO_INPUTS
from skyledger.pipeline.loader import CallStyle, FunctionStage
from skyledger.specs.pipeline import StageSpec
from skyledger.worker.calls import StageJobs
from skyledger.worker.function_calls import FunctionCall

COLUMN_BUILDERS = {
    "numpy": lambda values: values,
    "arrow": lambda values: pa.Array.from_buffers(pa.binary(8), 1, [None, pa.py_buffer(values)]),
    "view": lambda values: [values.data],
    "table": lambda values: [pa.table({"flux": values})],
}


def run_call(form, build_column, path, *, reuses_buffer):
    async def return_batch(_):
        values = np.ones(1)
        if reuses_buffer:  # Another call runs at the first suspension.
            asyncio.get_running_loop().call_soon(values.fill, 2)
        return {"coadd": build_column(values), "weight": [path]}

    async def yield_batch(batch):
        yield await return_batch(batch)

    async def return_job(job):
        return {name: column[0] for name, column in (await return_batch(job)).items()}

    config = StageSpec(("coadd", "weight"), **{"function" if form == "job" else "batch_function": "a:b"})
    function = {"batch": return_batch, "generator": yield_batch, "job": return_job}[form]
    stage = FunctionStage(
        config, function, CallStyle.ASYNC_GENERATOR if form == "generator" else CallStyle.ASYNC
    )
    batch = PatchBatch(np.arange(1), np.zeros(1), np.zeros(1), NO_INPUTS, 7, "lyra", 1, {})
    results = []
    asyncio.run(FunctionCall(StageJobs(stage, batch, np.arange(1)), results.append).run())
    assert not results[0].failures
    return bytes(results[0].outputs["coadd"].data)


@pytest.mark.parametrize(
    ("form", "kind"),
    [*(("batch", kind) for kind in COLUMN_BUILDERS), ("generator", "table"), ("job", "view")],
)
def test_outputs_are_copied_before_another_call_runs(tmp_path, monkeypatch, form, kind):
    async def run_after_suspension(function, *arguments):
        await asyncio.sleep(0)
        return function(*arguments)

    monkeypatch.setattr(asyncio, "to_thread", run_after_suspension)
    (path := tmp_path / "weight").touch()
    expected = run_call(form, COLUMN_BUILDERS[kind], path, reuses_buffer=False)
    assert run_call(form, COLUMN_BUILDERS[kind], path, reuses_buffer=True) == expected
