import pytest

from tests.end_to_end.commands import runs_cluster
from tests.successors.chain import Chain


@pytest.mark.slow
@runs_cluster
@pytest.mark.parametrize(
    ("seed", "has_workers_at_all_sites"), [(0, False), (1, False), (2, False), (0, True)]
)
def test_each_successor_equals_a_run_from_scratch_and_reuses_unaffected_jobs(
    tmp_path, seed, has_workers_at_all_sites
):
    chain = Chain(tmp_path, seed, has_workers_at_all_sites=has_workers_at_all_sites)
    try:
        chain.run_chain(successor_count=6)
    finally:
        print(*chain.log, sep="\n")
    assert chain.counts["reused jobs"] and chain.counts["jobs that ran"]
