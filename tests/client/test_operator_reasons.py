import asyncio
from unittest import mock

from skyledger.client.operator import OperatorClient
from skyledger.config import redaction
from skyledger.protocol.control import ExcludeJobs


def test_reason_loses_the_operators_secret_variables(monkeypatch):
    monkeypatch.setenv("ARCHIVE_PASSWORD", "correct-horse")
    monkeypatch.setattr(redaction, "_list_secret_values", redaction._list_secret_values.__wrapped__)
    client = mock.AsyncMock()
    asyncio.run(OperatorClient.commit_action(client, None, ExcludeJobs([]), "correct-horse is refused"))
    assert client._request_change.call_args.args[1].record.reason == "[redacted] is refused"
