"""`submit --supersede` refuses what it can know before it pauses the open campaign."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from skyledger.api import connection
from tests.cli.test_signals import CAMPAIGN


@pytest.mark.parametrize("state", ["cancelled", "superseded"])
def test_used_name_is_refused_before_any_write(run_command, tmp_path, monkeypatch, state):
    client = mock.AsyncMock()
    client.list_campaigns.return_value = [SimpleNamespace(name="dr2", state=state)]
    monkeypatch.setattr(connection, "run_as_operator", lambda _path, _site, run: asyncio.run(run(client)))
    (path := tmp_path / "campaign.toml").write_text(CAMPAIGN)
    result = run_command("submit", path, "--supersede")
    assert result.exit_code == 2 and f"'dr2' is {state}; use another name" in result.stderr
    assert [call[0] for call in client.method_calls] == ["confirm_ledger", "list_campaigns"]
