import copy
import pickle
from unittest import mock

import pytest

from skyledger.pipeline.inputs import InputCopies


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
