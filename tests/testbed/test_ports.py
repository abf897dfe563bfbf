import pytest

from skyledger.testbed import ports


@pytest.mark.parametrize(
    ("ephemeral_range", "expected_ports"),
    [("16384\t32767\n", range(12000, 16384)), ("1024\t65535\n", ports.PORT_RANGE), (None, ports.PORT_RANGE)],
)
def test_ports_avoid_the_configured_ephemeral_range(tmp_path, monkeypatch, ephemeral_range, expected_ports):
    path = tmp_path / "ip_local_port_range"
    if ephemeral_range:
        path.write_text(ephemeral_range)
    monkeypatch.setattr(ports, "EPHEMERAL_RANGE_PATH", path)
    assert ports.list_candidate_ports() == list(expected_ports)
