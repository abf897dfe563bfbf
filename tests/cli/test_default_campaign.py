"""An irreversible command does not guess between campaigns."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from skyledger.api import connection
from skyledger.client.ancestors import read_ancestry
from skyledger.client.operator import OperatorClient
from skyledger.protocol.operator import CLOSED_STATES
from skyledger.system.errors import InputError


def build_client(**states):
    client = mock.AsyncMock()
    client.list_campaigns.return_value = [
        SimpleNamespace(name=name, state=state, sources=[], reuse_refusal=None)
        for name, state in states.items()
    ]
    client.confirm_ledger.return_value = [name for name in states if states[name] not in CLOSED_STATES]
    client.resolve_campaign = OperatorClient.resolve_campaign.__get__(client)
    return client


@pytest.mark.parametrize(
    "arguments",
    [
        "cancel --yes",
        "jobs exclude --all-failed --reason=bad",
        "campaign approve --stage=fit",
        "campaign raise-limit --max-excluded-fraction=1 --reason=small",
        "release publish",
        "release publish --wait",
    ],
)
def test_open_campaign_before_a_closed_one_must_be_named(run_command, monkeypatch, arguments):
    client = build_client(main="complete", trial="published")
    monkeypatch.setattr(connection, "open_operator", lambda *_: contextlib.nullcontext(client))
    result = run_command(*arguments.split())
    assert result.exit_code == 2 and "main is open, but the latest is trial" in result.stderr
    assert not client.commit_action.called and not client.request_publication.called


def test_latest_campaign_is_the_default_if_no_other_is_open():
    client = build_client(trial="published", main="running")
    assert asyncio.run(client.resolve_campaign(None, is_irreversible=True)) == "main"


def test_successor_does_not_close_an_unrelated_campaign():
    client = build_client(trial="published", main="running")
    config = mock.Mock(reuse_from="trial", list_rerun_rules=list)
    with (
        mock.patch("skyledger.client.ancestors.read_ancestor"),
        pytest.raises(InputError, match="'main', which is unrelated to reuse_from = 'trial'"),
    ):
        asyncio.run(read_ancestry(client, config, supersedes=True))
