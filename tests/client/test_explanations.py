import asyncio

import numpy as np
from pyroaring import BitMap

from skyledger.client import explanations
from skyledger.client.lookup import find_image_jobs
from skyledger.plan.candidates import CandidateFinder
from skyledger.protocol.jobs import JobGroup


class FakeJobsClient:
    """Reports `done_jobs` as done and all other jobs as queued."""

    def __init__(self, done_jobs):
        self.done_jobs = done_jobs

    async def explain_jobs(self, jobs):
        groups = []
        for block, selected in jobs.items():
            done = selected & BitMap(item.job for item in self.done_jobs if item.block == block)
            groups += [
                JobGroup(block, subset.serialize(), "lyra", 1, state, "", None, [])
                for state, subset in (("done", done), ("queued", selected - done))
                if subset
            ]
        return groups


def select_exposure(expander):
    """Return the id of the exposure that has jobs in the most blocks."""
    ids, detectors = expander.plan.exposures.ids, np.arange(189)
    blocks = (expander.find_image_blocks(np.full(189, index), detectors) for index in range(len(ids)))
    return ids[np.argmax([len(set(item)) for item in blocks])]


def query_states(expander, done_jobs, detector=None):
    client, exposure_id = FakeJobsClient(done_jobs), select_exposure(expander)
    answer = asyncio.run(explanations.explain_exposure(client, expander, exposure_id, detector))
    return {index: item.state for item in answer for index in item.detectors}


def test_blocks_with_one_state_need_no_job_numbers(expander, monkeypatch):
    monkeypatch.delattr(CandidateFinder, "find_images")
    monkeypatch.delattr(CandidateFinder, "find_region_exposures")
    assert query_states(expander, []) == dict.fromkeys(range(189), "queued")


def test_blocks_with_several_states_give_the_state_of_each_job(expander):
    done_jobs = find_image_jobs(expander, select_exposure(expander))[::2]
    expected = {detector: "queued" if detector % 2 else "done" for detector in range(189)}
    assert query_states(expander, done_jobs) == expected
    for detector in (16, 17):
        assert query_states(expander, done_jobs, detector) == {detector: expected[detector]}
