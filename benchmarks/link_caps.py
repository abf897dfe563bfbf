"""Measures a handoff under one site's `link_mbit_s`, which only that site's copy of the cluster file sets."""

import argparse
import asyncio
import itertools
import json
import time

import uvloop
from store_cluster import RELAY, SOURCE, TARGET, make_pack, open_client, start_stores

from skyledger.config.cluster import Role
from skyledger.protocol.storage import Availability, FetchOptions, Purpose
from skyledger.testbed.emulator.messages import Conditions
from skyledger.testbed.links import Link

SITES = {"sender": SOURCE, "receiver": TARGET, "relay": RELAY}
FILE_COUNT = 200
SAMPLE_INTERVAL_S = 2.0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("capped", choices=SITES, help="with relay, the direct link is cut")
    parser.add_argument("--cap-mbit-s", type=float, default=100)
    parser.add_argument("--duration-s", type=float, default=20, help="of the transfer at exactly the cap")
    parser.add_argument("--block-count", type=int, default=20, help="with 1, one store has all the demand")
    return parser.parse_args()


async def run_benchmark(arguments: argparse.Namespace) -> dict[str, float]:
    is_relayed = arguments.capped == "relay"
    file_bytes = int(arguments.cap_mbit_s * 1e6 / 8 * arguments.duration_s / FILE_COUNT)
    packs = [make_pack(index % arguments.block_count, file_bytes) for index in range(FILE_COUNT)]
    caps = {SITES[arguments.capped]: arguments.cap_mbit_s}
    async with (
        start_stores(list(SITES.values()), link_caps=caps) as stores,
        open_client(stores.cluster_path, SOURCE, Role.WORKER) as uploader,
        open_client(stores.cluster_path, TARGET, Role.REGISTRY) as client,
    ):
        await uploader.put_files(packs)
        if is_relayed:
            await stores.link.add_conditions(Conditions(cut_sources=(SOURCE, TARGET)))
        samples = [await take_sample(stores.link)]
        files = [file for file, _ in packs]
        handoff = asyncio.create_task(client.ensure_replicas(files, FetchOptions((SOURCE,), Purpose.INPUT)))
        while (await asyncio.wait([handoff], timeout=SAMPLE_INTERVAL_S))[1]:
            samples.append(await take_sample(stores.link))
        last_sample = await take_sample(stores.link)
        if (results := set(await handoff)) != {Availability.HELD}:
            raise SystemExit(f"expected every file to be HELD, got {results}")
    report = {"payload_mbit_s": 8e-6 * FILE_COUNT * file_bytes / (last_sample[0] - samples[0][0])}
    if not is_relayed:
        report["link_mbit_s"] = compute_mbit_s(samples[0], last_sample)
        rates = itertools.starmap(compute_mbit_s, itertools.pairwise(samples))
        report["peak_link_mbit_s"] = max(rates, default=report["link_mbit_s"])
    return report


async def take_sample(link: Link) -> tuple[float, int]:
    return time.monotonic(), (await link.read_byte_counts()).get(f"{SOURCE}>{TARGET}", 0)


def compute_mbit_s(first_sample: tuple[float, int], last_sample: tuple[float, int]) -> float:
    return 8e-6 * (last_sample[1] - first_sample[1]) / (last_sample[0] - first_sample[0])


if __name__ == "__main__":
    results = uvloop.run(run_benchmark(parse_arguments()))
    print(json.dumps({name: round(value, 2) for name, value in results.items()}))
