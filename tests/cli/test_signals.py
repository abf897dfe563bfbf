import asyncio
import os
import signal
from unittest import mock

from skyledger.api import connection, submission

CAMPAIGN = 'name = "dr2"\n[exposures.synthetic]\ncount = 1\n[pipeline.synthetic]\n'


def test_sigterm_cancels_a_submission_so_that_it_can_undo_its_pause(run_command, tmp_path):
    async def wait_for_signal(*_):
        try:
            os.kill(os.getpid(), signal.SIGTERM)
            await asyncio.sleep(1)
            return 0
        except asyncio.CancelledError:
            undo_pause()
            raise

    undo_pause, client = mock.Mock(), mock.AsyncMock(get_record_key=lambda: b"key")
    client.build_submission.return_value = mock.Mock(**{"spec.reuse": None}), b""
    replacements = {
        "commit_submission": wait_for_signal,
        "read_ancestry": mock.AsyncMock(return_value=submission.Ancestry()),
    }
    (path := tmp_path / "campaign.toml").write_text(CAMPAIGN)
    previous_handler = signal.signal(signal.SIGTERM, lambda *_: None)
    try:
        with (
            mock.patch.multiple(submission, **replacements),
            mock.patch.object(
                connection, "run_as_operator", lambda _path, _site, run: asyncio.run(run(client))
            ),
        ):
            result = run_command("submit", path, "--supersede")
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
    assert (result.exit_code, undo_pause.call_count) == (143, 1), result.stderr
