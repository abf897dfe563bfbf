import asyncio
import contextlib
import ssl

import pytest
from cryptography.hazmat.primitives import hashes, serialization
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.net import certificates, codec
from skyledger.net.frames import (
    HEADER,
    MAGIC,
    MAX_FRAME_BYTES,
    VERSION,
    FrameDecoder,
    FrameKind,
    encode_prefix,
    encode_request_name,
)
from skyledger.net.rpc import ErrorCode, Identity, Method
from skyledger.net.tls import AUTHORITY, Credentials, format_dns_name, get_certificate_path, get_key_path
from tests.net.harness import ECHO, NOTIFY, TIMEOUT_S, expect_error, run_on_loop

SERVER = "a-store-0"
WORKER = Identity("a", Role.WORKER)
ECHO_FRAME = encode_prefix(
    FrameKind.REQUEST, 1, encode_request_name(ECHO.name.encode(), TIMEOUT_S), 2
) + codec.encode_body(b"")


async def exchange_bytes(harness, data, context=None):
    """Send `data` to the test's server over TLS, and return the first frames of the response, if any."""
    node = harness.cluster.nodes[SERVER]
    context = context or Credentials(harness.cluster, harness.directory, WORKER).client_context
    context.set_alpn_protocols([])  # Otherwise the listener sends `liveness.BUSY` before TLS.
    hostname = format_dns_name(Identity(node.site, node.role))
    try:
        reader, writer = await asyncio.open_connection(
            node.host, node.port, ssl=context, server_hostname=hostname
        )
        with contextlib.closing(writer):
            writer.write(data)
            decoder, frames = FrameDecoder(), []
            while not frames and (chunk := await reader.read(4096)):
                frames = [
                    frame
                    for frame in decoder.decode_frames([chunk])
                    if frame.kind not in (FrameKind.PONG, FrameKind.HELLO)
                ]
            return frames
    except (ConnectionError, ssl.SSLError):
        return []


def load_key(directory, site, stem):
    return serialization.load_pem_private_key(get_key_path(directory, site, stem).read_bytes(), None)


def replace_certificate(directory, site, stem, certificate):
    path = get_certificate_path(directory, site, stem)
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


@pytest.mark.parametrize("defect", ["no certificate", "foreign CA", "TLS 1.2"])
@run_on_loop
async def test_unauthenticated_client_is_refused(harness, defect):
    server = await harness.start_process(SERVER)
    directory = harness.directory
    context = ssl.create_default_context(cafile=get_certificate_path(directory, "a", AUTHORITY))
    if defect == "foreign CA":
        certificates.create_certificates(harness.cluster, directory := directory / "foreign")
    if defect == "TLS 1.2":
        context.maximum_version = ssl.TLSVersion.TLSv1_2
    if defect != "no certificate":
        location = (directory, "a", Role.WORKER)
        context.load_cert_chain(get_certificate_path(*location), get_key_path(*location))
    assert await exchange_bytes(harness, ECHO_FRAME, context) == []
    assert server.callers == []
    assert [frame.kind for frame in await exchange_bytes(harness, ECHO_FRAME)] == [FrameKind.REPLY]


@pytest.mark.parametrize(
    ("is_constrained", "reason"),
    [(True, "permitted subtree violation"), (False, "not issued by the CA of a")],
)
@run_on_loop
async def test_authority_cannot_certify_another_site(harness, caplog, is_constrained, reason):
    directory, authority_key = harness.directory, load_key(harness.directory, "b", AUTHORITY)
    authority = certificates.issue_authority_certificate("b", authority_key)
    if not is_constrained:
        builder = certificates._start_certificate(authority.subject, authority_key, is_authority=True)
        authority = builder.issuer_name(authority.subject).sign(authority_key, hashes.SHA256())
    key = load_key(directory, "a", Role.WORKER)
    forged = certificates.issue_role_certificate(WORKER, key, authority, authority_key)
    replace_certificate(directory, "b", AUTHORITY, authority)
    replace_certificate(directory, "a", Role.WORKER, forged)
    client, server = await harness.start_processes("a-worker", SERVER)
    with expect_error(ErrorCode.UNREACHABLE):
        await client.start_call(SERVER)
    assert server.callers == []
    assert reason in caplog.text


@pytest.mark.parametrize("identity", [Identity("b", Role.STORE), Identity("a", Role.REGISTRY)])
@run_on_loop
async def test_client_refuses_a_server_of_another_site_or_role(harness, identity):
    await harness.start_process(SERVER, identity=identity)
    client = await harness.start_process("a-worker")
    with expect_error(ErrorCode.UNREACHABLE, "Hostname mismatch"):
        await client.start_call(SERVER)


@pytest.mark.parametrize("client_name", ["a-operator", "b-worker", "a-store-1"])
@run_on_loop
async def test_method_refuses_the_wrong_role_or_site(harness, client_name):
    client, server = await harness.start_processes(client_name, SERVER)
    client.network.send(SERVER, NOTIFY, 1)
    with expect_error(ErrorCode.FORBIDDEN):
        await client.start_call(SERVER)
    assert (server.callers, server.messages) == ([], [])


@run_on_loop
async def test_malformed_frame_closes_only_its_connection(harness, caplog):
    client, _ = await harness.start_processes("a-worker", SERVER)
    for data, reason in (
        (b"GET / HTTP/1.1\r\n\r\n", "magic"),
        (HEADER.pack(MAGIC, VERSION + 1, FrameKind.PING, 0, 0, 0), "version 7, expected 6"),
        (HEADER.pack(MAGIC, VERSION, 99, 0, 0, 0), "unknown kind 99"),
        (encode_prefix(FrameKind.REQUEST, 1, b"", MAX_FRAME_BYTES + 1), "exceeds the limit"),
        (encode_prefix(FrameKind.REPLY, 1, b"", 0), "unexpected REPLY"),
        (ECHO_FRAME + encode_prefix(FrameKind.TUNNEL, 2, b"b-store-0", 0), "unexpected TUNNEL"),
    ):
        (frame,) = await exchange_bytes(harness, data)
        assert reason in str(codec.decode_error(frame.body))
        assert reason in caplog.text
        await client.check_echo(SERVER)


@run_on_loop
async def test_invalid_request_fails_only_its_call(harness, monkeypatch):
    monkeypatch.setattr(codec, "MAX_MESSAGE_BYTES", 1000)
    client, _ = await harness.start_processes("b-store-0", SERVER)
    with expect_error(ErrorCode.INVALID, "malformed"):
        await client.start_call(SERVER, ECHO, ["not", "bytes"])
    with expect_error(ErrorCode.INVALID, "exceeds the limit"):
        await client.start_call(SERVER, ECHO, bytes(1000))
    with expect_error(ErrorCode.UNREACHABLE, "not registered"):
        await client.start_call(SERVER, Method("test.unknown", bytes, bytes))
    client.network.send(SERVER, NOTIFY, "not an integer")
    await client.check_echo(SERVER)
    assert harness.proxy.dial_count == 1


@run_on_loop
async def test_relay_connects_only_to_named_nodes_of_its_role_at_other_sites(harness):
    await harness.start_processes(SERVER, "b-store-0")
    for target in (harness.cluster.nodes["b-store-0"].address, "b-store-9", "b-registry-0", "a-store-1"):
        (frame,) = await exchange_bytes(harness, encode_prefix(FrameKind.TUNNEL, 1, target.encode(), 0))
        assert codec.decode_error(frame.body).code == ErrorCode.FORBIDDEN
    assert harness.proxy.dial_count == 0


@run_on_loop
async def test_connection_without_a_handshake_is_closed(harness, monkeypatch):
    monkeypatch.setattr("skyledger.net.listener.HANDSHAKE_TIMEOUT_S", 0.05)
    await harness.start_process(SERVER)
    node = harness.cluster.nodes[SERVER]
    reader, writer = await asyncio.open_connection(node.host, node.port)
    with contextlib.closing(writer):
        assert await asyncio.wait_for(reader.read(), TIMEOUT_S) == b""


@run_on_loop
async def test_reply_of_another_node_at_the_address_of_the_target_is_refused(harness):
    _, worker = await harness.start_processes(SERVER, "a-worker")
    nodes = harness.cluster.nodes
    nodes["a-store-1"] = replace(nodes[SERVER], name="a-store-1")
    with expect_error(ErrorCode.UNREACHABLE, f"{SERVER} answers at"):
        await worker.network.call("a-store-1", ECHO, b"", timeout_s=TIMEOUT_S)
