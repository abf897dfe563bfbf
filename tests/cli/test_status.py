"""`status --watch` follows one campaign."""

import asyncio
import json
from types import SimpleNamespace
from unittest import mock

from skyledger.api import connection
from skyledger.cli import status


def test_watch_keeps_the_first_campaign_that_it_sees(run_command, monkeypatch):
    latest = iter([(None, "none"), ("dr1", "running"), ("dr2", "complete")])

    async def get_status(campaign):
        name, state = (campaign, "superseded") if campaign else next(latest)
        return SimpleNamespace(campaign=name, state=state, stale=False)

    client = mock.Mock(get_status=get_status)
    monkeypatch.setattr(connection, "run_as_operator", lambda _path, _site, run: asyncio.run(run(client)))
    monkeypatch.setattr(status, "print_json", lambda value: print(json.dumps(value.campaign)))
    monkeypatch.setattr("skyledger.api.client.POLL_INTERVAL_S", 0)
    result = run_command("status", "--watch", "--json")
    assert (result.exit_code, result.stdout.split()) == (3, ["null", '"dr1"', '"dr1"'])
