import numpy as np
import pytest

from skyledger import ImageBatch, PatchBatch
from skyledger.pipeline.inputs import BatchInputs, InputTable, SourceInputs
from skyledger.pipeline.rows import RowColumn


@pytest.mark.parametrize("selection", [[False, True, True], np.array([False, True, True]), [1, -1]])
def test_selected_patch_jobs_keep_their_own_inputs(selection):
    source = SourceInputs(InputTable(np.array(["a", "b", "c"]), None, None, {}), np.split(np.arange(3), 3))
    inputs = BatchInputs([source], np.arange(3), is_shorthand=True)
    batch = PatchBatch(np.arange(3), np.zeros(3), np.zeros(3), inputs, 7, "lyra", 1, {}).select_jobs(
        selection
    )
    assert [(job.patch, job.inputs[0].exposure_id) for job in batch] == [(1, "b"), (2, "c")]


@pytest.mark.parametrize("selection", [[False, True, True], [1, 2]])
def test_image_jobs_are_selected_by_a_list(selection):
    values = np.arange(3)
    batch = ImageBatch(*[values] * 7, "lyra", 1, {}, RowColumn(None, values, values)).select_jobs(selection)
    assert batch.detector.tolist() == batch.row.exposure_index.tolist() == [1, 2]
