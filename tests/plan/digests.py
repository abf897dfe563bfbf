"""Hashes the full expansion of a plan. As a script, it reads an encoded plan from standard input."""

import dataclasses
import hashlib
import sys

from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import decode_plan


def compute_expansion_digest(plan):
    digest = hashlib.sha256()
    expander = PlanExpander(plan)
    for shard in range(plan.graph.shard_count):
        for column in dataclasses.astuple(expander.expand_shard(shard)):
            digest.update(column.astype("<i8").tobytes())
    return digest.hexdigest()


if __name__ == "__main__":
    print(compute_expansion_digest(decode_plan(sys.stdin.buffer.read())))
