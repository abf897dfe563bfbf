"""Only a job's own fault can exclude it (R20)."""

from collections import Counter

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.campaign import Policy
from skyledger.protocol.control import RetryJobs
from skyledger.protocol.resources import Resources
from skyledger.protocol.work import DurationSample
from skyledger.registry.failure_queries import describe_waiting_jobs
from skyledger.registry.failures import LOSS_MESSAGE, ExhaustedState, names_infrastructure_fault
from skyledger.registry.scheduling.machines import ABSENCE_TIMEOUT_S
from tests.ledger.fixtures import I1, LYRA, NORTHMOOR, LedgerHarness, build_seal
from tests.registry.fixtures import SiteHarness, build_strip_graph, decode_jobs
from tests.registry.test_failures import commit_action, select_jobs
from tests.registry.test_time_limits import leave_one_job

BAD_JOB = (I1, 3)
IMAGE_JOB_COUNT = 220


class RunningSite(SiteHarness):
    """Each worker's name starts with the letter that names its machine."""

    def __init__(self, on_exhausted="exclude", max_attempts=2, exclude_after_s=0):
        super().__init__(
            LedgerHarness(
                on_exhausted=on_exhausted, max_attempts=max_attempts, exclude_after_s=exclude_after_s
            )
        )
        self.failure_counts = Counter()  # By machine and job.

    def run_rounds(self, workers, should_fail, round_count=200, message="OSError: bad", interval_s=0.25):
        """In a round, each worker polls and finishes its jobs. `should_fail` takes a machine and a job."""
        for _ in range(round_count):
            now = self.polled_at + interval_s
            for name in workers:
                leases, samples = self.poll_work(name, 4, now=now, machine=name[0]), []
                for lease, job in [(item, index) for item in leases for index in decode_jobs(item)]:
                    if not should_fail(name[0], (lease.block, job)):
                        samples.append(DurationSample(lease.block, 1.0, 1, lease.lease_id))
                        if not lease.is_probe:
                            self.complete_jobs(lease.block, [job])
                    elif not lease.is_probe:
                        self.failure_counts[name[0], (lease.block, job)] += 1
                        for _ in range(2):  # A worker may repeat its report.
                            self.fail_jobs(lease.block, [job], lease.attempt, message, worker=name)
                self.scheduler.record_samples(self.leases.workers[name], samples)
                self.scheduler.update_leases(self.leases.workers[name], [], now)

    def list_states(self):
        return {
            state: [(block, job) for block, jobs in blocks.items() for job in jobs]
            for state, blocks in self.scheduler.attributor.classify_all_jobs().items()
        }

    def count_done_jobs(self):
        return sum(len(progress.done) for progress in self.campaign.progress.values())


def is_bad_job(_machine, job):
    return job == BAD_JOB


@pytest.mark.parametrize("max_attempts", [1, 5])
@pytest.mark.parametrize("workers", [["a"], ["a1", "a2"], ["a", "b"], ["a", "b", "c"]])
def test_a_bad_job_is_proven_by_two_extra_attempts(workers, max_attempts):
    site = RunningSite(max_attempts=max_attempts)
    site.run_rounds(workers, is_bad_job)
    assert site.list_states() == {ExhaustedState.PROVEN: [BAD_JOB]}
    assert site.failure_counts.total() == max_attempts + 2
    assert len(site.failure_counts) == len({name[0] for name in workers})


@pytest.mark.parametrize("workers", [["a"], ["a", "b"]])
@pytest.mark.parametrize("is_outage", [False, True])
def test_only_a_failure_that_outlasts_exclude_after_s_is_proven(workers, is_outage):
    site = RunningSite(exclude_after_s=Policy().exclude_after_s)
    site.run_rounds(workers, is_bad_job, 240)
    assert site.list_states() == {ExhaustedState.DEFERRED: [BAD_JOB]}
    site.run_rounds(workers, lambda _, job: job == BAD_JOB and not is_outage)
    assert site.list_states() == ({} if is_outage else {ExhaustedState.PROVEN: [BAD_JOB]})
    assert site.count_done_jobs() == IMAGE_JOB_COUNT - (not is_outage)


def test_second_confirmation_waits_longer_while_other_jobs_are_queued():
    site = RunningSite(exclude_after_s=1)
    site.run_rounds(["a"], is_bad_job, 12, interval_s=2)
    assert site.scheduler.queue.can_lease() and site.list_states() == {ExhaustedState.DEFERRED: [BAD_JOB]}


@pytest.mark.parametrize("workers", [["a"], ["a", "b"]])
@pytest.mark.parametrize("outage_round_count", [1, 2, 3, 5, 8, 200])
def test_an_outage_of_any_length_proves_nothing_and_needs_no_operator(workers, outage_round_count):
    site = RunningSite(max_attempts=1)
    site.run_rounds(workers, lambda *_: False, 3)
    site.run_rounds(workers, lambda *_: True, outage_round_count)
    assert ExhaustedState.PROVEN not in site.list_states()
    site.run_rounds(workers, lambda *_: False, 300)
    assert site.count_done_jobs() == IMAGE_JOB_COUNT


def test_jobs_that_started_before_an_outage_prove_nothing_by_finishing_in_it():
    site = RunningSite(max_attempts=1)
    (first,) = site.poll_work("a", 20)
    for job in decode_jobs(first):
        site.complete_jobs(first.block, [job])
        site.scheduler.record_samples(
            site.leases.workers["a"], [DurationSample(first.block, 1.0, 1, first.lease_id)]
        )
        site.run_rounds(["a2"], lambda *_: True, 1)
    assert max(site.failure_counts.values()) > 0
    assert ExhaustedState.PROVEN not in site.list_states()


@pytest.mark.parametrize(("on_exhausted", "max_attempts"), [("exclude", 1), ("exclude", 5), ("block", 2)])
def test_a_partly_broken_machine_with_many_workers_costs_no_job(on_exhausted, max_attempts):
    site = RunningSite(on_exhausted, max_attempts)
    site.run_rounds(["b", "a1", "a2", "a3"], lambda machine, job: machine == "a" and job[1] % 4 == 0)
    assert site.count_done_jobs() == IMAGE_JOB_COUNT
    assert max(site.failure_counts.values()) == 1


def test_attempts_on_broken_machines_are_refunded():
    site = RunningSite("block", max_attempts=1)
    site.run_rounds(["a", "b", "c"], lambda machine, _: machine != "a")
    assert site.count_done_jobs() == IMAGE_JOB_COUNT
    (refused,) = site.scheduler.list_refused_workers()
    assert (refused.problem, refused.workers) == (
        "its machine fails every image job: OSError: bad",
        ("b", "c"),
    )


def test_a_broken_second_machine_leaves_a_bad_job_to_the_operator():
    site = RunningSite()
    site.run_rounds(["a", "b"], lambda machine, job: machine == "b" or job == BAD_JOB)
    assert site.list_states() == {ExhaustedState.BROKEN_MACHINES: [BAD_JOB]}
    (problem,) = describe_waiting_jobs(site.campaign, site.scheduler.attributor.classify_all_jobs())
    assert problem.is_blocking and problem.cause.endswith(ExhaustedState.BROKEN_MACHINES)


def test_a_stage_without_a_success_proves_nothing():
    site = RunningSite()
    site.run_rounds(["a", "b"], lambda *_: True)
    assert list(site.list_states()) == [ExhaustedState.NO_SUCCESS]


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        ("OSError: [Errno 28] No space left on device", True),
        ("exit\ncp: Stale file handle", True),
        ("FileNotFoundError: [Errno 2] No such file or directory: '/raw/7.fits'", True),
        ("sh exited with code 1\ncat: /raw/7.fits: Permission denied", True),
        ("FileNotFoundError: no raw image for exposure 7", True),
        ("URLError: <urlopen error [Errno 111] Connection refused>", True),
        ("OperationalError: unable to open database file", True),
        ("HTTPError: HTTP Error 503: Service Unavailable", True),
        ("HTTPError: HTTP Error 500: Internal Server Error", True),
        ("TimeoutError: timed out", True),
        ("TimeoutError: \nTraceback (most recent call last):", True),
        ("URLError: <urlopen error _ssl.c:983: The handshake operation timed out>", True),
        ("ReadTimeout: ", True),
        ("RemoteDisconnected: Remote end closed connection without response", True),
        ("ServerDisconnectedError: Server disconnected", True),
        ("IncompleteRead: IncompleteRead(3 bytes read, 7 more expected)", True),
        ("ConnectError: All connection attempts failed", True),
        ("sh exited with code 28\ncurl: (28) Operation timed out after 500 milliseconds", True),
        ("sh exited with code 52\ncurl: (52) Empty reply from server", True),
        ("sh exited with code 22\ncurl: (22) The requested URL returned error: 503", True),
        ("sh exited with code 22\ncurl: (22) The requested URL returned error: 404", False),
        ("TimeoutExpired: Command '['solve-field']' timed out after 5 seconds", False),
        ("TimeoutError: the fit did not converge", False),
        ("external_inputs.raw: /raw/7.fits changed while the job ran", True),
        ("FileNotFoundError: [Errno 2] No such file or directory: 'work/psf.fits'", False),
        ("FileNotFoundError: [Errno 2] No such file or directory: '/tmp/skyledger-job-1/psf.fits'", False),
        ("ValueError: /raw/7.fits has no WCS", False),
    ],
)
def test_messages_that_name_the_infrastructure(message, expected):
    assert names_infrastructure_fault(message) == expected


def test_a_storage_error_proves_nothing_and_the_job_resumes_after_it():
    site = RunningSite()
    site.run_rounds(["a", "b"], is_bad_job, message="cat: /raw/7.fits: No such file or directory")
    assert site.list_states() == {ExhaustedState.INFRASTRUCTURE: [BAD_JOB]}
    assert site.failure_counts.total() == 2 + 6  # After delays of 0, 1, 2, 4, 8 and 16 s.
    site.run_rounds(["a", "b"], lambda *_: False)
    assert site.count_done_jobs() == IMAGE_JOB_COUNT


def exhaust_last_job(message="OSError: bad"):
    site = RunningSite(max_attempts=1)
    leave_one_job(site)
    site.fail_jobs(I1, [0], 1, message)
    return site


def run_without_file(site, names, now):
    """Return the workers that got a lease."""
    leases = {name: site.poll_work(name, 1, now=now) for name in names}
    for name in names:
        for lease in leases[name]:
            assert not lease.is_probe
            site.fail_jobs(I1, [0], lease.attempt, "FileNotFoundError: no raw image", worker=name)
    return [name for name in names if leases[name]]


def test_an_absent_file_needs_an_operator_within_seconds_however_long_a_probe_takes():
    site = exhaust_last_job()
    for now in range(8):
        run_without_file(site, "a", now)
    assert site.list_states() == {ExhaustedState.INFRASTRUCTURE: [(I1, 0)]}


def test_an_interrupted_job_keeps_trying_every_machine():
    site = exhaust_last_job()
    names = [name for now in range(600) for name in run_without_file(site, "ab", now)]
    assert set(names[-3:]) == {"a", "b"}


def test_a_job_that_is_always_given_back_blocks_the_campaign_until_a_retry():
    site, start_times = RunningSite(), []
    leave_one_job(site)
    for now in range(0, 60, 5):
        if site.poll_work("a", 1, now=now):
            site.poll_work("a", 0, now=now, problem="TMPDIR is too small")
            start_times.append(now)
    assert start_times == [0, 5, 10, 15, 20, 30, 50]
    (problem,) = site.scheduler.attributor.find_returned_jobs()
    assert problem.is_blocking and not site.scheduler.queue.has_jobs
    (group,) = site.scheduler.attributor.list_returned_groups()
    commit_action(site, RetryJobs(group.exhausted))
    assert not list(site.scheduler.attributor.find_returned_jobs())
    assert [lease.attempt for lease in site.poll_work("a", 1, now=60)] == [1]


def test_jobs_that_were_given_back_with_a_faulty_one_finish_without_it():
    site = RunningSite()
    for now in range(10):
        for lease in site.poll_work("a", 100, now=now):
            if lease.block != I1 or BAD_JOB[1] not in decode_jobs(lease):
                site.complete_jobs(lease.block, decode_jobs(lease))
        site.poll_work("a", 0, now=now, problem="TMPDIR is too small")
    assert site.count_done_jobs() == IMAGE_JOB_COUNT - 1


def test_a_few_preempted_confirmations_need_no_operator():
    site = exhaust_last_job()
    for now in range(0, 40, 10):
        assert site.poll_work("a", 1, now=now)
        site.lose_worker("a", now)
    assert not any(state.needs_operator for state in site.list_states())


def test_confirmations_that_end_their_workers_become_rare():
    site, loss_count = exhaust_last_job(LOSS_MESSAGE), 0
    for now in range(600):
        if site.poll_work("a", 1, now=now, samples=[DurationSample(I1, 1.0, 1)]):
            site.lose_worker("a", now)
            loss_count += 1
    assert (loss_count, site.list_states()) == (10, {ExhaustedState.INFRASTRUCTURE: [(I1, 0)]})


def test_jobs_that_shared_their_workers_with_one_that_ends_them_need_no_operator():
    site = RunningSite(max_attempts=1)
    for now in range(200):
        leases = site.poll_work("a", 4, now=now, samples=[DurationSample(I1, 1.0, 1)])
        if any(lease.block == I1 and BAD_JOB[1] in decode_jobs(lease) for lease in leases):
            site.lose_worker("a", now)
        else:
            for lease in leases:
                site.complete_jobs(lease.block, decode_jobs(lease))
    assert site.count_done_jobs() == IMAGE_JOB_COUNT - 1
    assert site.list_states() == {ExhaustedState.INFRASTRUCTURE: [BAD_JOB]}


def test_one_bad_job_starts_no_probe_on_many_idle_machines():
    site = exhaust_last_job()
    assert [lease.is_probe for index in range(100) for lease in site.poll_work(str(index), 1)] == [False]


def test_pilots_with_time_for_one_success_can_prove_a_job():
    site = exhaust_last_job()
    site.observe_duration(I1, 600)
    for name, now in (("a", 0), ("b", 1000)):
        fields = {"resources": Resources(time_limit_s=1000), "remaining_s": 1000}
        (confirmation,) = site.poll_work(name, 1, now=now, **fields)
        assert not confirmation.is_probe
        site.fail_jobs(I1, [0], confirmation.attempt, worker=name)
        (probe,) = site.poll_work(name, 1, now=now + 10, **fields)
        site.poll_work(name, 0, now=now + 610, samples=[DurationSample(I1, 600, 1, probe.lease_id)], **fields)
        site.lose_worker(name, now + 980)
    assert site.list_states() == {ExhaustedState.PROVEN: [(I1, 0)]}


def test_a_machine_counts_for_a_while_after_it_has_left():
    site = RunningSite()
    site.poll_work("b", 0)
    site.lose_worker("b")
    site.run_rounds(["a"], is_bad_job)
    assert site.list_states() == {ExhaustedState.NEEDS_MACHINE: [BAD_JOB]}
    site.run_rounds(["a"], is_bad_job, 10, interval_s=ABSENCE_TIMEOUT_S / 10)
    assert site.list_states() == {ExhaustedState.PROVEN: [BAD_JOB]}


@pytest.mark.parametrize("workers", [["a"], ["a", "b"]])
def test_a_new_leader_gathers_its_own_evidence_for_the_last_job(workers):
    site = RunningSite()
    site.run_rounds(["a", "b"], is_bad_job)
    site.elect_leader()
    assert ExhaustedState.PROVEN not in site.list_states()
    site.run_rounds(workers, is_bad_job)
    assert (ExhaustedState.PROVEN in site.list_states()) == (len(workers) == 2)
    site.run_rounds(workers, is_bad_job)
    assert site.list_states() == {ExhaustedState.PROVEN: [BAD_JOB]}


def test_a_retry_discards_the_evidence():
    site = RunningSite(max_attempts=1)
    site.run_rounds(["a", "b"], is_bad_job)
    commit_action(site, RetryJobs(select_jobs(BAD_JOB[1])))
    site.run_rounds(["a", "b"], lambda *_: True)
    assert site.list_states() == {ExhaustedState.BROKEN_MACHINES: [BAD_JOB]}


def test_the_loss_of_a_draining_worker_uses_no_attempt():
    site = SiteHarness(LedgerHarness(max_attempts=1))
    for _ in range(10):
        site.poll_work("a", 0, site.poll_work("a", 1), is_draining=True)
        assert site.lose_worker("a") == []


def test_bad_jobs_at_the_start_get_no_extra_attempt_and_idle_no_machine():
    site = RunningSite("block")
    site.run_rounds(["a", "b", "c"], lambda _, job: job[0] == I1 and job[1] < 50)
    assert (site.failure_counts.total(), site.count_done_jobs()) == (2 * 50, IMAGE_JOB_COUNT - 50)
    assert site.scheduler.list_refused_workers() == ()


@pytest.mark.parametrize("problem", [None, "check this machine's routes to the stores"])
def test_a_probe_with_an_unreadable_input_fails_only_if_its_worker_reports_a_problem(problem):
    graph = build_strip_graph(1, interior_jobs=1)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * 2, graph, on_exhausted="exclude", max_attempts=1))
    site.seal_block(1)
    site.complete_jobs(0, [1, 2, 3])
    site.elect_leader()
    site.poll_work("a", 1)
    site.fail_jobs(0, [0], 1, worker="a")
    (probe,) = site.poll_work("a", 1)
    assert probe.is_probe
    site.poll_work("a", 0, [probe], problem=problem)
    attributor, worker = site.scheduler.attributor, site.leases.workers["a"]
    attributor.record_unreadable_inputs(worker, (1,))
    site.poll_work("a", 0, problem=problem)
    assert attributor.get_health(worker, 0).has_failed_probe == bool(problem)


def test_probes_skip_only_as_many_excluded_jobs_as_an_accepted_block_has():
    ledger = LedgerHarness([LYRA] * 2, build_strip_graph(1, interior_jobs=4))
    ledger.accept_blocks(LYRA, replace(build_seal(1), excluded_job_count=1))
    probes = SiteHarness(ledger).scheduler.attributor.probes

    def collect_probed_jobs():
        return {job for _ in range(8) for job in probes.select_probe("image")[1]}

    assert collect_probed_jobs() == {0, 1, 2, 3}
    probes.record_exclusion(1, BitMap([2]))
    assert collect_probed_jobs() == {0, 1, 3}
    probes.record_exclusion(1, BitMap([3]))  # The first may have been a passing fault of the machine.
    assert collect_probed_jobs() == {0, 1, 2}
