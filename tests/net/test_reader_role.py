"""The role of the dashboard and the catalog server changes nothing."""

import importlib
import re
from pathlib import Path

from msgspec import Raw

import skyledger
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, Identity, Method, RpcError
from tests.net.harness import run_on_loop

READER_METHODS = {
    *("campaign.status", "campaign.outline", "campaign.records", "monitor.ledger", "monitor.reports"),
    *("campaign.list", "jobs.failures", "ledger.confirm_copy"),
    *(
        "node.status",
        "describe_node",
        "get_formation_report",
        "store.read",
        "store.check",
        "store.ping",
        "link.reserve",
    ),
    "release.index_leaves",
    "release.list_environments",
}
MALFORMED_REQUEST = Raw(b"\xc1")


def list_methods():
    package = Path(skyledger.__file__).parent
    paths = [path for path in package.rglob("*.py") if re.search(r"\bMethod\(", path.read_text())]
    names = [".".join(path.relative_to(package.parent).with_suffix("").parts) for path in paths]
    values = (value for name in names for value in vars(importlib.import_module(name)).values())
    return {value.name: value for value in values if isinstance(value, Method)}.values()


@run_on_loop
async def test_reader_is_refused_by_every_method_but_the_queries(harness):
    reader, *servers = await harness.start_processes("a-reader", "a-store-0", "b-store-0")
    names_by_code = {ErrorCode.FORBIDDEN: set(), ErrorCode.INVALID: set()}
    for method in list_methods():
        for name, server in zip(("a-store-0", "b-store-0"), servers, strict=True):
            server.network.register_handler(method, None)
            try:
                await reader.start_call(name, method, MALFORMED_REQUEST)
            except RpcError as error:
                names_by_code[error.code].add(method.name)
    assert names_by_code[ErrorCode.INVALID] == READER_METHODS  # Only an authorized request is decoded.
    assert names_by_code[ErrorCode.FORBIDDEN] >= {"release.publish", "store.put", "campaign.commit_action"}


def test_method_for_all_roles_refuses_readers():
    method = Method("test.all", bytes, bytes, tuple(Role), tuple(Role))
    assert not method.is_allowed(Identity("a", Role.READER), "a")
