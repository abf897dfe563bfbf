from unittest import mock

import numpy as np
import pyarrow as pa

from skyledger.release.serve import tracing


def test_patch_whose_images_were_all_excluded_is_a_gap():
    table = pa.table({"patch": [1, 2, 3], "exclusion_reason": ["star", None, None], "input_count": [0, 0, 4]})
    with mock.patch.object(tracing, "Manifest", return_value=mock.Mock(read_columns=table.select)):
        reasons = tracing._read_reasons(b"", np.array([1, 2, 3]))
    assert reasons == {1: "star", 2: "all its images are excluded"}
