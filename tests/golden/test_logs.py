"""R14: a released log gives this build the results and states that it gave the release."""

import lzma

import msgspec
import pytest

from skyledger.ledger.machine import LedgerMachine
from skyledger.protocol.work import CompletionResult, CompletionStatus
from skyledger.registry.machine import RegistryMachine
from skyledger.specs.stored import remove_later_fields
from tests.golden.files import RELEASE_DIRECTORIES, format_test_id


@pytest.fixture(scope="module", params=RELEASE_DIRECTORIES, ids=format_test_id)
def directory(request):
    return request.param


def create_machine(site, snapshot=None):
    machine = RegistryMachine(site) if site else LedgerMachine()
    if snapshot:
        machine.restore(snapshot)
    return machine


def convert_result(result, version):
    """Return a completion's result with the fields that the first release had, in the layout of `version`."""
    if not isinstance(result, CompletionResult):
        return result
    is_conflict = result.status == CompletionStatus.SCHEMA_CONFLICT
    return (
        result.is_revoked,
        result.duplicate_jobs,
        is_conflict,
        remove_later_fields(result.expected_schema, max(version, 3)),
        result.is_schema_final,
    )


@pytest.mark.slow
@pytest.mark.parametrize("restores_snapshots", [False, True])
def test_entries_give_the_released_results_and_states(directory, restores_snapshots):
    version = int(directory.name.removeprefix("version-"))
    for log in msgspec.msgpack.decode(lzma.decompress((directory / "logs.msgpack.xz").read_bytes())):
        machine = create_machine(log["site"])
        for index, data, expected_result, snapshot in log["steps"]:
            result = msgspec.msgpack.decode(
                msgspec.msgpack.encode(convert_result(machine.apply(index, data), version))
            )
            # A result is not stored, so it may have gained fields.
            assert (result[: len(expected_result)] if expected_result else result) == expected_result
            if snapshot:
                expected_machine = create_machine(log["site"], snapshot)
                assert decode_state(machine) == decode_state(expected_machine)
                machine = expected_machine if restores_snapshots else machine


def decode_state(machine):
    return msgspec.msgpack.decode(machine.take_snapshot())
