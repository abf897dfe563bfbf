"""`run` gives only advice that its user can follow."""

import asyncio
from unittest import mock

import pytest

from skyledger.protocol.software import MIXTURE_REMEDY
from skyledger.system.errors import ReleaseRefusedError
from skyledger.testbed.publication import Publisher


def test_refusal_of_mixed_software_names_no_option():
    testbed = mock.Mock(**{"scenario.sites": ["lyra"]})
    publisher = Publisher(testbed, mock.Mock(wait_until=mock.AsyncMock(return_value="lyra")))
    refusal = ReleaseRefusedError(["different software", f"next step: {MIXTURE_REMEDY}"], is_permanent=True)
    with (
        mock.patch.object(publisher, "_publish_while_live", side_effect=refusal),
        pytest.raises(ReleaseRefusedError, match=r"different software\n.*repeat the run") as raised,
    ):
        asyncio.run(publisher.publish_campaign())
    assert "--" not in str(raised.value)
