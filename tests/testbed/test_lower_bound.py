"""Each term of the lower bound, on scenarios that are small enough to compute by hand."""

import pytest

from skyledger.config.scenario import load_scenario
from skyledger.system.errors import InputError
from skyledger.testbed.lower_bound import compute_lower_bound

SCENARIO = """
name = "bound"
exposures.synthetic = { count = 1, ra = [0, 1], dec = [0, 1] }
shares = { lyra = 1, westhaven = 1, northmoor = 1, eastfield = 1 }
policy.fence_after_s = 8
testbed = { workers = { lyra = 4, westhaven = 3, northmoor = 2, eastfield = 1 }, slots_per_worker = 10 }

[pipeline.synthetic.stages]
calibrate = { dimension = "detector", seconds = 4.0, output_bytes = { summary = 64 }, publish = ["summary"] }
measure = { dimension = "patch", seconds = 5.0, inputs = ["fit.zero"], publish = ["catalog"] }

[pipeline.synthetic.stages.fit]
dimension = "survey"
seconds = 20.0
inputs = ["calibrate.summary"]
output_bytes = { zero = 8 }
publish = ["zero"]
"""
JOB_COUNTS = {"calibrate": 2500, "fit": 1, "measure": 2000}  # 100 s, 20 s and 100 s on the 100 slots.
KILL_OWNER = 'at_stage = "fit"; delay_s = 10; action = "kill_site"; site = "owner"'


def load_faults(tmp_path, *faults: str, text: str = SCENARIO):
    tables = [f"[[faults]]; {fault}".replace("; ", "\n") for fault in faults]
    (path := tmp_path / "scenario.toml").write_text("\n".join([text, *tables]))
    return load_scenario(path)


@pytest.mark.parametrize(
    ("faults", "expected_s"),
    [
        ((), 220),
        (('at_progress = 0.1; action = "isolate_site"; site = "northmoor"; duration_s = 50',), 230),
        (('at_progress = 0.1; action = "isolate_site"; site = "northmoor"; duration_s = 5',), 220),
        (('at_s = 100; action = "kill_site"; site = "lyra"; duration_s = 20',), 220),
        (('at_s = 120; action = "destroy_site"; site = "northmoor"',), 245),
        (('at_s = 0; action = "kill"; role = "worker"; count = 2; site = "lyra"; duration_s = 10',), 222),
        (('at_s = 50; action = "add_site"; site = "northmoor"',), 230),
        (('at_s = 120; action = "retire_site"; site = "northmoor"',), 245),
        # The fit ends after 10 + 8 + 20 s, and the smallest site is away for 32 s more.
        ((f"{KILL_OWNER}; duration_s = 60",), 241.2),
        ((f"{KILL_OWNER}; duration_s = 3",), 233),
    ],
)
def test_faults_cost_the_capacity_that_they_remove(tmp_path, faults, expected_s):
    assert compute_lower_bound(load_faults(tmp_path, *faults), JOB_COUNTS) == pytest.approx(expected_s)


def test_few_jobs_take_their_chain(tmp_path):
    assert compute_lower_bound(load_faults(tmp_path), dict.fromkeys(JOB_COUNTS, 1)) == pytest.approx(29)


def test_slow_links_take_the_replicated_bytes(tmp_path):
    scenario = load_faults(tmp_path, text=SCENARIO.replace("testbed = {", "testbed = { link_mbit_s = 0.001,"))
    bytes_per_s = 12 * 125
    expected_s = 2500 * (32 + 64) / bytes_per_s + 20 + 2000 * (32 + 800) / bytes_per_s
    assert compute_lower_bound(scenario, JOB_COUNTS) == pytest.approx(expected_s)


def test_limited_link_carries_fewer_bytes_until_its_fault_ends(tmp_path):
    text = SCENARIO.replace("testbed = {", "testbed = { link_mbit_s = 0.004,")
    fault = (
        'at_s = 130; action = "limit_link"; site = "lyra"; peer = "eastfield"; mbit_s = 1e-3; duration_s = 80'
    )
    unlimited_s = compute_lower_bound(load_faults(tmp_path, text=text), JOB_COUNTS)
    # Two of the twelve directions lose three quarters of their rate for 80 s.
    limited_s = compute_lower_bound(load_faults(tmp_path, fault, text=text), JOB_COUNTS)
    assert limited_s == pytest.approx(unlimited_s + 80 * 0.75 * 2 / 12)


def test_campaign_without_surviving_slots_has_no_bound(tmp_path):
    sites = ("lyra", "westhaven", "northmoor", "eastfield")
    faults = (f'at_s = 1; action = "destroy_site"; site = "{site}"' for site in sites)
    assert compute_lower_bound(load_faults(tmp_path, *faults), JOB_COUNTS) is None


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        (KILL_OWNER.replace("fit", "stack"), "at_stage: 'stack' is not one of calibrate, fit, measure"),
        (KILL_OWNER.replace('at_stage = "fit"', "at_s = 1"), "delay_s requires the key at_stage"),
        ('at_s = 1; action = "kill_site"; site = "owner"', "'owner' is not one of the sites"),
        (KILL_OWNER.replace("kill_site", "kill") + '; role = "worker"; count = 2', "eastfield has 1 of role"),
    ],
)
def test_invalid_stage_fault_is_refused(tmp_path, fault, message):
    with pytest.raises(InputError, match=message):
        load_faults(tmp_path, fault)
