"""Handshakes reveal certificates that have expired or soon will."""

import datetime

import pytest

from skyledger.net import certificates
from skyledger.net.rpc import ErrorCode
from skyledger.net.tls import get_certificate_path
from tests.net.harness import expect_error, run_on_loop, wait_until


def reissue_certificate(harness, monkeypatch, stem, lifetime_days):
    get_certificate_path(harness.directory, "a", stem).unlink()
    monkeypatch.setattr(certificates, "LIFETIME", datetime.timedelta(days=lifetime_days))
    certificates.create_certificates(harness.cluster, harness.directory)


def format_causes(process):
    return "\n".join(process.network.expiry_tracker.list_causes())


@pytest.mark.parametrize(("stem", "server_cause"), [("store", "a/store.crt"), ("worker", "from 127.0.0.1")])
@run_on_loop
async def test_both_ends_name_an_expired_certificate(harness, monkeypatch, stem, server_cause):
    reissue_certificate(harness, monkeypatch, stem, -1)
    client, server = await harness.start_processes("a-worker", "a-store-0")
    with expect_error(ErrorCode.UNREACHABLE):
        await client.start_call("a-store-0")
    assert f"a/{stem}.crt or its CA's has expired" in format_causes(client)
    await wait_until(lambda: server_cause in format_causes(server))


@run_on_loop
async def test_expiring_certificate_is_named_while_it_is_in_use(harness, monkeypatch):
    reissue_certificate(harness, monkeypatch, "worker", 29)
    reissue_certificate(harness, monkeypatch, "ca", 10)
    client, server = await harness.start_processes("a-worker", "a-store-0")
    await client.check_echo("a-store-0")
    assert "a/worker.crt expires on" in format_causes(server)
    await client.stop()
    await wait_until(lambda: "worker.crt" not in format_causes(server))
    assert "a/ca.crt expires on" in format_causes(server)
