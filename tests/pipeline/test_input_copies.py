import copy
import pickle
from unittest import mock

import numpy as np
import pytest

from skyledger.pipeline.columns import PackedColumn
from skyledger.pipeline.inputs import BatchInputs, InputCopies, InputTable, SourceInputs


@pytest.mark.parametrize("is_pickled", [True, False])
def test_copies_that_a_pool_process_makes_are_removed_with_the_job(tmp_path, monkeypatch, is_pickled):
    monkeypatch.setattr(InputCopies, "parent_directory", str(tmp_path))
    copies = InputCopies()
    pool_copies = pickle.loads(pickle.dumps(copies)) if is_pickled else object.__new__(InputCopies)
    if not is_pickled:  # As after a fork.
        vars(pool_copies).update(vars(copies), _paths=copy.copy(copies._paths))
    assert pool_copies.get_path(mock.Mock(), 0).exists()
    copies.remove_files()
    assert not any(tmp_path.iterdir())


def test_copies_of_a_pool_that_forks_before_any_access_are_removed_with_the_batch(tmp_path, monkeypatch):
    monkeypatch.setattr(InputCopies, "parent_directory", str(tmp_path))
    source = SourceInputs(InputTable(None, None, None, {"image": mock.Mock()}), [np.arange(1)])
    inputs = BatchInputs([source], np.arange(1))
    forked_inputs = BatchInputs([source], np.arange(1), copies=dict(inputs.copies))
    assert forked_inputs[0]["image.image"][0].get_path().exists()
    inputs.remove_copies(np.arange(1))
    assert not any(tmp_path.iterdir())


def test_removed_file_is_created_again(tmp_path):
    column = PackedColumn(bytearray(b"pixels"), np.array([0, 6]), np.arange(1))
    copies = InputCopies(str(tmp_path))
    copies.get_path(column, 0).unlink()
    assert (path := copies.get_path(column, 0)).read_bytes() == b"pixels"
    assert copies.get_path(column, 0) == path
