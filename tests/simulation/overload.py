"""R15: offers one site a normal load, then several times its capacity, then the normal load again."""

import argparse
import asyncio
import enum
import gc
import itertools
import logging
from collections import Counter
from dataclasses import dataclass

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.protocol.store import PUT_PIECES
from skyledger.system.clock import get_time
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.invariants.violations import check_rule
from tests.simulation.logs import configure_logging
from tests.simulation.network import NetworkEvent
from tests.simulation.scripting import count_done_jobs
from tests.simulation.settings import LYRA, ONLY_LYRA, Settings

logger = logging.getLogger(__name__)

NORMAL_JOB_S = 10.0
SAMPLE_INTERVAL_S = 5.0
WARM_UP_S = 20.0
MEASUREMENT_S = 30.0
ONSET_S = 25.0  # Queues fill, and the delay from done to accepted grows to its new value.
EARLY_WINDOW_S = (10.0, 40.0)  # After the onset. Acceptance must keep its normal rate even then.
RECOVERY_S = 30.0
REBOOT_S = 4.0
MAX_RESULT_AGE_S = 4.0  # A worker with an older undelivered result must start no job.
MIN_UTILIZATION = 0.8
MIN_RATE_RATIO = 0.9
MIN_ACCEPTED_RATIO = 0.85  # Without any lag, the last three shards may be unaccepted.
MIN_PEAK_ACCEPTED_RATIO = 0.7  # One checkpoint may accept 20 s of work.
MAX_WORK_RATIO = 1.1


class Bottleneck(enum.StrEnum):
    STORES = "stores"  # Their cores.
    DISKS = "disks"  # The stores' own.
    STORAGE = "storage"  # A shared filesystem.
    LEADER = "leader"


class PowerLoss(enum.StrEnum):
    """The hosts that restart at the peak of the overload."""

    NONE = "none"
    STORE = "store"
    LEADER = "leader"
    SITE = "site"  # Its registry nodes and stores. The fleet keeps running.


# Divided by the worker count, each is the slowdown at which the normal load uses about half of the resource.
SLOWDOWN_SCALES = {
    Bottleneck.STORES: 3000,
    Bottleneck.DISKS: 20_000,
    Bottleneck.STORAGE: 10_000,
    Bottleneck.LEADER: 50_000,
}
# Stores batch their uploads under load, so at their scale above they would serve five times the normal load.
OVERLOAD_SCALES = SLOWDOWN_SCALES | {Bottleneck.STORES: 6000}


@dataclass(frozen=True)
class Overload:
    bottleneck: Bottleneck
    seed: int = 0
    worker_count: int = 150  # Each has one slot.
    load_factor: float = 5.0  # The offered load, as a multiple of the normal one.
    duration_s: float = 80.0
    power_loss: PowerLoss = PowerLoss.NONE

    def build_settings(self) -> Settings:
        total_s = WARM_UP_S + 2 * MEASUREMENT_S + RECOVERY_S + self.load_factor * self.duration_s
        return Settings(
            seed=self.seed,
            worker_count=0,
            exposure_count=round(self.worker_count * total_s / NORMAL_JOB_S / 1.5),
            policy=Policy(),
            shares=ONLY_LYRA,
            storage_sites=(LYRA,) if self.bottleneck is Bottleneck.STORAGE else (),
            pipeline={"job_seconds": NORMAL_JOB_S, "duration_spread": 0.5},
            has_finite_capacity=True,
            has_small_constants=False,
        )


class LoadMeter:
    """Samples Lyra's cumulative counts."""

    def __init__(self, cluster: SimulatedCluster, bottleneck: Bottleneck) -> None:
        self.samples: list[Counter[str]] = []
        self._cluster = cluster
        self._bottleneck = bottleneck
        self._put_count = 0
        cluster.fabric.observers.append(self._count_puts)

    async def measure_period(self, duration_s: float) -> Counter[str]:
        """Return the increase of each count during the next `duration_s`."""
        start = self._take_sample()
        for _ in range(round(duration_s / SAMPLE_INTERVAL_S)):
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            self.samples.append(self._take_sample())
        return self.samples[-1] - start

    def format_samples(self) -> str:
        lines = ["time_s  started/s  done/s  accepted/s  puts/job  handshakes/job  utilization  elections"]
        for previous, sample in itertools.pairwise(self.samples):
            change = sample - previous
            elapsed_s, job_count = change["time"], max(change["done"], 1)
            lines.append(
                f"{sample['time']:6.0f} {change['started'] / elapsed_s:10.1f}"
                f" {change['done'] / elapsed_s:7.1f} {change['accepted'] / elapsed_s:11.1f}"
                f" {change['puts'] / job_count:9.1f} {change['handshakes'] / job_count:15.2f}"
                f" {change['busy'] / elapsed_s:12.2f} {change['term']:10}"
            )
        return "\n".join(lines)

    def _take_sample(self) -> Counter[str]:
        cluster = self._cluster
        disks = [disk for name, disk in cluster.monitor.files.disks.items() if name.startswith(LYRA)]
        stores = cluster.config.list_nodes(LYRA, Role.STORE)
        registry_hosts = cluster.list_hosts(LYRA, Role.REGISTRY)
        return Counter(
            time=get_time(),
            started=cluster.pipeline.start_counts.total(),
            done=count_done_jobs(cluster),
            accepted=cluster.campaign.count_accepted_jobs(),
            puts=self._put_count,
            writes=sum(disk.write_count for disk in disks),
            copies=sum(len(disk.paths) for disk in disks),
            handshakes=sum(cluster.fabric.handshake_counts[store] for store in stores),
            busy=self._get_busy_time(),
            term=max(host.node.registry_group.term if host.node else 0 for host in registry_hosts),
        )

    def _get_busy_time(self) -> float:
        cluster = self._cluster
        if self._bottleneck is Bottleneck.STORAGE:
            return cluster.filesystems[LYRA].disk.device.busy_s
        if self._bottleneck is Bottleneck.DISKS:
            return max(host.disk.device.busy_s for host in cluster.list_hosts(LYRA, Role.STORE))
        role = Role.REGISTRY if self._bottleneck is Bottleneck.LEADER else Role.STORE
        processes = filter(None, (host.process for host in cluster.list_hosts(LYRA, role)))
        return max((process.run_queues[0].busy_s for process in processes), default=0.0)

    def _count_puts(self, event: NetworkEvent) -> None:
        self._put_count += event.method is PUT_PIECES and event.kind == "request"


def limit_capacity(cluster: SimulatedCluster, bottleneck: Bottleneck, site: str, slowdown: float) -> None:
    if bottleneck is Bottleneck.STORAGE:
        cluster.filesystems[site].disk.device.slowdown = slowdown
    for host in cluster.list_hosts(site, Role.REGISTRY if bottleneck is Bottleneck.LEADER else Role.STORE):
        if bottleneck is Bottleneck.LEADER:
            host.entry_slowdown = slowdown
        elif bottleneck is Bottleneck.STORES:
            cluster.fabric.slowdowns[host.name] = slowdown
        elif bottleneck is Bottleneck.DISKS:
            host.disk.device.slowdown = slowdown


def _cut_power(cluster: SimulatedCluster, power_loss: PowerLoss) -> None:
    stores = cluster.list_hosts(LYRA, Role.STORE)
    hosts = {
        PowerLoss.NONE: [],
        PowerLoss.STORE: stores[:1],
        PowerLoss.LEADER: [cluster.find_leader(LYRA)],
        PowerLoss.SITE: stores + cluster.list_hosts(LYRA, Role.REGISTRY),
    }[power_loss]
    for host in filter(None, hosts):
        host.lose_power()
        asyncio.get_running_loop().call_later(REBOOT_S, host.start)


async def run_overload(cluster: SimulatedCluster, overload: Overload) -> None:
    await cluster.submit_campaign()
    for _ in range(overload.worker_count):
        cluster.add_worker(LYRA, 1)
        await asyncio.sleep(NORMAL_JOB_S / overload.worker_count)
    meter = LoadMeter(cluster, overload.bottleneck)
    await meter.measure_period(WARM_UP_S)
    slowdown = OVERLOAD_SCALES[overload.bottleneck] / overload.worker_count
    limit_capacity(cluster, overload.bottleneck, LYRA, slowdown)
    try:
        before = await meter.measure_period(MEASUREMENT_S)
        cluster.pipeline.job_seconds = NORMAL_JOB_S / overload.load_factor
        onset_index = len(meter.samples) - 1
        onset = await meter.measure_period(ONSET_S)
        _cut_power(cluster, overload.power_loss)
        during = await meter.measure_period(overload.duration_s - ONSET_S)
        _check_backpressure(overload, meter.samples)
        if overload.power_loss is PowerLoss.NONE:
            _check_early_acceptance(overload, meter.samples[onset_index:])
        cluster.pipeline.job_seconds = NORMAL_JOB_S
        recovery = await meter.measure_period(RECOVERY_S)
        after = await meter.measure_period(MEASUREMENT_S)
    finally:
        logger.info("%s\n%s", overload, meter.format_samples())
    _check_periods(overload, before, onset, during, after, before + onset + during + recovery + after)


def _check_backpressure(overload: Overload, samples: list[Counter]) -> None:
    open_job_count = max(sample["started"] - sample["done"] for sample in samples)
    max_count = overload.worker_count * (2 + MAX_RESULT_AGE_S * overload.load_factor / NORMAL_JOB_S)
    check_rule("R15", open_job_count <= max_count, "%d started jobs were not done", open_job_count)


def _check_early_acceptance(overload: Overload, samples: list[Counter]) -> None:
    """`samples` starts at the onset."""
    start, end = (samples[round(time_s / SAMPLE_INTERVAL_S)] for time_s in EARLY_WINDOW_S)
    rate = (end["accepted"] - start["accepted"]) / (end["time"] - start["time"])
    min_rate = MIN_RATE_RATIO * overload.worker_count / NORMAL_JOB_S
    check_rule("R15", rate >= min_rate, "accepted/s after the onset %.1f, below %.1f", rate, min_rate)


def _check_periods(
    overload: Overload, before: Counter, onset: Counter, during: Counter, after: Counter, total: Counter
) -> None:
    normal_rate = overload.worker_count / NORMAL_JOB_S
    # The busy time includes work that does not grow with the load, so the true capacity is higher.
    capacity = min(before["done"] / before["busy"], overload.load_factor * normal_rate)
    rates = {  # Each with its expected value.
        "done/s before": (before["done"] / before["time"], normal_rate),
        "done/s at the onset": (onset["done"] / onset["time"], normal_rate),
        "done/s after": (after["done"] / after["time"], normal_rate),
        "started/s after": (after["started"] / after["time"], normal_rate),
    }
    if overload.power_loss is PowerLoss.NONE:
        rates["done/s during"] = during["done"] / during["time"], capacity
        expected_rate = max(normal_rate, MIN_PEAK_ACCEPTED_RATIO * during["done"] / during["time"])
        rates["accepted/s during"] = during["accepted"] / during["time"], expected_rate
        peak = onset + during
        rates["accepted/s from the onset"] = peak["accepted"] / peak["time"], normal_rate
    summary = [f"{name} {rate:.1f} of {expected:.1f}" for name, (rate, expected) in rates.items()]
    logger.info("%s; totals %s", "; ".join(summary), {name: round(total[name]) for name in total})
    for text, (rate, expected) in zip(summary, rates.values(), strict=True):
        check_rule("R15", rate >= MIN_RATE_RATIO * expected, "%s", text)
    check_rule("R15", total["accepted"] >= MIN_ACCEPTED_RATIO * total["done"], "acceptance lags: %s", total)
    if overload.power_loss is not PowerLoss.NONE:
        return
    is_saturated = during["busy"] >= MIN_UTILIZATION * during["time"]
    check_rule("R15", is_saturated, "the bottleneck was idle during the overload: %s", during)
    check_rule("R15", not total["term"], "the overload caused %d elections", total["term"])
    for attempts, results in (("writes", "copies"), ("started", "done")):
        is_efficient = total[attempts] <= MAX_WORK_RATIO * total[results]
        check_rule("R15", is_efficient, "%d %s for %d %s", total[attempts], attempts, total[results], results)


def simulate_overload(overload: Overload) -> None:
    run_cluster(lambda cluster: run_overload(cluster, overload), overload.build_settings())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bottleneck", type=Bottleneck, choices=list(Bottleneck))
    for name in ("seed", "worker_count", "load_factor", "duration_s", "power_loss"):
        default = getattr(Overload, name)
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    parser.add_argument("--log-level", default="CRITICAL")
    arguments = vars(parser.parse_args())
    configure_logging(arguments.pop("log_level"))
    logger.setLevel(logging.INFO)
    gc.set_threshold(50_000)
    simulate_overload(Overload(**arguments))


if __name__ == "__main__":
    main()
