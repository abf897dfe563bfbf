"""Keeps one decoded plan in memory for all workers of a process."""

import threading
from weakref import WeakValueDictionary

from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan, decode_plan

_lock = threading.Lock()
_plans = WeakValueDictionary[bytes, Plan]()
_expanders = WeakValueDictionary[Plan, PlanExpander]()


def decode_shared_plan(digest: bytes, contents: bytes) -> Plan:
    with _lock:
        return _plans.get(digest) or _plans.setdefault(digest, decode_plan(contents))


def get_shared_expander(plan: Plan) -> PlanExpander:
    return _expanders.get(plan) or _expanders.setdefault(plan, PlanExpander(plan))
