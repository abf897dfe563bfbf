import re
from pathlib import Path

import pytest

from skyledger.config.cluster import Role
from skyledger.config.scenario import Action, Trigger, load_scenario
from skyledger.system.errors import InputError

REPOSITORY = Path(__file__).parents[2]
CAMPAIGN = 'name = "test"\n[exposures.synthetic]\ncount = 1\n[pipeline.synthetic]\n'


def write_scenario(directory: Path, tables: str) -> Path:
    path = directory / "scenario.toml"
    path.write_text(CAMPAIGN + tables.replace("; ", "\n"))
    return path


def test_campaign_file_is_a_scenario_with_defaults(tmp_path):
    scenario = load_scenario(write_scenario(tmp_path, ""))
    assert scenario.sites == ["lyra", "westhaven", "northmoor"]
    assert scenario.slot_count == 3
    assert scenario.testbed.count_nodes("lyra", Role.REGISTRY) == 3
    assert scenario.faults == ()
    assert scenario.directory == str(tmp_path)


def test_trigger_may_be_zero(tmp_path):
    path = write_scenario(tmp_path, '[[faults]]; at_s = 0; action = "destroy_site"; site = "lyra"')
    (fault,) = load_scenario(path).faults
    assert (fault.action, fault.trigger) == (Action.DESTROY_SITE, Trigger(at_s=0))


@pytest.mark.parametrize("path", sorted(REPOSITORY.glob("scenarios/*.toml")), ids=lambda path: path.stem)
def test_benchmark_scenario_is_valid(path):
    assert load_scenario(path).campaign.name == path.stem


@pytest.mark.parametrize(
    ("tables", "expected_message"),
    [
        ("[testbed]; worker = 3", "unknown key testbed.worker"),
        ("[testbeds]", "unknown key testbeds"),
        ("[testbed]; registry_nodes = 4", "testbed.registry_nodes"),
        ("[testbed]; store_nodes = 1", "testbed.store_nodes"),
        ("[testbed]; link_mbit_s = 0", "testbed.link_mbit_s"),
        ("[testbed]; timeout_s = nan", "testbed.timeout_s"),
        ("[testbed]; workers = { vega = 1 }", "testbed.workers: 'vega'"),
        ("[testbed]; workers = { lyra = 0, westhaven = 0, northmoor = 0 }", "testbed.workers must"),
        ("[shares]; " + "; ".join(f"site{n} = 1" for n in range(17)), "shares must name 1 to 16 sites"),
        ('[[faults]]; at_s = 1; action = "kill_site"; site = "vega"', "faults[0].site: 'vega'"),
    ],
)
def test_invalid_table_names_the_key(tmp_path, tables, expected_message):
    with pytest.raises(InputError, match=re.escape(expected_message)):
        load_scenario(write_scenario(tmp_path, tables))


@pytest.mark.parametrize(
    ("keys", "expected_message"),
    [
        ('action = "kill_site"', "exactly one of at_progress"),
        ('action = "kill_site"; at_s = 1; at_progress = 0.5', "exactly one of at_progress"),
        ('action = "kill_site"; at_progress = 30', ".at_progress"),
        ('action = "kill_site"; at_event = "export"', ".at_event"),
        ('action = "restart"; at_s = 1', ".action"),
        ('action = "kill"; at_s = 1', "requires the key role"),
        ('action = "kill"; at_s = 1; role = "registry_follower"; count = 3', ".count = 3"),
        ('action = "pause"; at_s = 1; role = "store"; reboot = true', "does not accept the key reboot"),
        ('action = "add_site"; at_s = 1; duration_s = 5', "does not accept the key duration_s"),
        ('action = "limit_link"; at_s = 1; peer = "westhaven"', "requires the key mbit_s"),
        ('action = "cut_link"; at_s = 1; peer = "lyra"', "must differ from site"),
        ('action = "cut_link"; at_s = 1; peer = "vega"', ".peer: 'vega'"),
        ('action = "isolate_site"; at_s = 1; duration_s = 1; until_done_jobs = 1', "at most one of"),
    ],
)
def test_invalid_fault_names_its_index_and_key(tmp_path, keys, expected_message):
    with pytest.raises(InputError, match=r"faults\[0\].*" + re.escape(expected_message)):
        load_scenario(write_scenario(tmp_path, f'[[faults]]; site = "lyra"; {keys}'))
