import numpy as np
import pytest

from skyledger.plan.compression import (
    compress_integers,
    compress_texts,
    decompress_integers,
    decompress_texts,
)


@pytest.mark.parametrize(
    "values", [[5], [3, 10, 17], [9, -4, 300, 70_000], [-(2**63), 2**63 - 1, 0, -(2**63)]]
)
def test_integers_round_trip(values):
    assert decompress_integers(compress_integers(np.array(values))).tolist() == values


@pytest.mark.parametrize("texts", [["a"], ["plates/1", "b"], ["é", "星", "\U0001f52d"]])
def test_texts_round_trip(texts):
    assert decompress_texts(compress_texts(np.array(texts))).tolist() == texts
