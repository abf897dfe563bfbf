from pyroaring import BitMap

from skyledger.registry.scheduling.health import (
    FAILED_PROBES_TO_BREAK,
    FAILURES_TO_SUSPECT,
    MAX_PROBE_DELAY_S,
    MIN_PROBE_DELAY_S,
    MachineHealth,
)

FIRST, SECOND = (1, 1), (2, 1)


def test_only_the_success_of_a_later_lease_attributes_a_failure_to_its_job():
    health = MachineHealth()
    health.record_failure(FIRST, BitMap([0]), lease_id=3, last_lease_id=5)
    health.record_failure(SECOND, BitMap([7]), lease_id=4, last_lease_id=6)
    assert health.record_success(5) == {}
    assert health.record_success(6) == {FIRST: BitMap([0])}
    assert health.record_success(7) == {SECOND: BitMap([7])}


def test_a_failed_probe_attributes_failures_to_the_machine():
    health = MachineHealth()
    health.record_failure(FIRST, BitMap([0]), 1, 1)
    assert health.record_failed_probe(0.0) == {FIRST: BitMap([0])}
    assert health.is_suspect and health.has_failed
    assert health.record_success(9) == {}
    assert not health.needs_success and not health.is_suspect


def test_failures_in_a_lease_with_a_success_raise_no_suspicion():
    health, jobs = MachineHealth(), BitMap(range(FAILURES_TO_SUSPECT))
    health.record_success(1)
    health.record_failure(FIRST, jobs, 1, 2)
    assert not health.has_failed
    health.record_failure(FIRST, jobs, 2, 2)
    assert health.is_suspect


def test_an_excluded_probe_restarts_the_backoff_once_per_fault():
    health = MachineHealth()
    for lease_id in (1, 2):
        for is_first in (True, False):
            for _ in range(FAILED_PROBES_TO_BREAK):
                health.record_failed_probe(0.0)
            health.restart_backoff()
            health.record_failed_probe(0.0)
            assert health.is_broken and health.can_probe(MIN_PROBE_DELAY_S) == is_first
        health.record_success(lease_id)


def test_probes_back_off_to_a_limit_and_break_the_machine():
    health = MachineHealth()
    for probe_count in range(1, 2000):
        health.record_failed_probe(0.0)
        assert health.is_broken == (probe_count >= FAILED_PROBES_TO_BREAK)
    assert not health.can_probe(MAX_PROBE_DELAY_S - 1) and health.can_probe(MAX_PROBE_DELAY_S)
