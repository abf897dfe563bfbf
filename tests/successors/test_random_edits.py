import pytest

from tests.end_to_end.commands import runs_cluster
from tests.successors.chain import Chain


@pytest.mark.slow
@runs_cluster
@pytest.mark.parametrize("seed", range(3))
def test_each_successor_equals_a_run_from_scratch_and_reuses_unaffected_jobs(tmp_path, seed):
    chain = Chain(tmp_path, seed)
    try:
        chain.run_chain(successor_count=6)
    finally:
        print(*chain.log, sep="\n")
    assert chain.counts["reused jobs"] and chain.counts["jobs that ran"]
