"""An attempt counts only if its software has not changed since the load (R19)."""

import asyncio
from unittest.mock import Mock

import pytest

from skyledger.pipeline.environment.digests import measure_environments
from skyledger.protocol.work import MIN_HOLD_S
from skyledger.system.clock import get_time
from skyledger.worker import outbox
from skyledger.worker.versions import VersionTracker
from tests.pipeline.test_environment import FUNCTION, build_stage_file, installation  # noqa: F401
from tests.simulation.loop import run_simulation
from tests.worker.site import IMAGE_BLOCK

SOURCE = """
import asyncio, pathlib, subprocess

async def image(job):
    await asyncio.sleep(0.2)
    gain = pathlib.Path("{path}").read_bytes()
    await asyncio.sleep(0.2)
    return {{"image": gain, "mask": b""}}

def patch(job): ...
"""


@pytest.fixture
def program(tmp_path_factory):
    (path := tmp_path_factory.mktemp("programs") / "gain.sh").write_text("1")
    return path


@pytest.mark.slow
@pytest.mark.parametrize("upgrade", ["2", None])
def test_attempt_during_a_reverted_upgrade_is_discarded(install_pipeline, program, upgrade):
    async def revert_upgrade():
        async with site.start_worker(1, is_inline=True):
            await asyncio.sleep(3)
            site.grant_lease(IMAGE_BLOCK, [0])
            while not site.polls[-1].leases:
                await asyncio.sleep(0.01)
            program.write_text(upgrade) if upgrade else program.unlink()
            await asyncio.sleep(0.3)
            program.write_text("1")
            await site.wait_until_idle()
            assert not site.list_done_jobs() and not site.failures
            assert any(str(program) in (poll.problem or "") for poll in site.polls)
            await asyncio.sleep(10)
            await site.run_block(IMAGE_BLOCK)

    site = install_pipeline(SOURCE.format(path=program))
    run_simulation(revert_upgrade())
    assert set(site.read_outputs(IMAGE_BLOCK, "image")) == {b"1"}
    (digest,) = set(site.seal_block(IMAGE_BLOCK)["environment_digest"].to_pylist())
    assert len(digest) == 64


@pytest.mark.parametrize("is_restored", [True, False])
def test_load_waits_for_a_removed_file_until_a_timeout(install_pipeline, program, monkeypatch, is_restored):
    async def remove_program():
        async with site.start_worker(1, is_inline=True):
            await asyncio.sleep(3)
            environments = site.polls[-1].environments
            program.unlink()
            await asyncio.sleep(40)
            assert site.polls[-1].pipeline_version is None
            assert f"{program} is absent" in site.polls[-1].problem
            if is_restored:
                program.write_text("1")
            await asyncio.sleep(8 if is_restored else 30)
            assert site.polls[-1].pipeline_version and not site.polls[-1].problem
            assert (site.polls[-1].environments == environments) == is_restored

    monkeypatch.setattr("skyledger.pipeline.environment.digests.Environment.needs_check", lambda *_: True)
    site = install_pipeline(SOURCE.format(path=program))
    run_simulation(remove_program())


def test_deliveries_share_only_a_check_that_starts_after_their_attempts():
    async def run_checks():
        check = outbox._SoftwareCheck()
        environment = Mock(has_large_library=True, detect_change=Mock())
        await check.run_after(environment, started_at := get_time())
        await asyncio.sleep(0.1)
        await asyncio.gather(*(check.run_after(environment, get_time()) for _ in range(5)))
        assert environment.detect_change.call_count == 2
        assert get_time() - started_at == pytest.approx(outbox.LARGE_LIBRARY_CHECK_INTERVAL_S, abs=0.05)

    run_simulation(run_checks())


def test_earlier_load_is_still_checked_after_a_reload(installation, monkeypatch):  # noqa: F811
    """Attempts of a load that a data file ended still count, unless software changes before they end."""

    async def load_pipeline(spec, *_, **__):
        environments = measure_environments(spec, installation.root / "pipeline")[:1]
        await loads.put(environments[0])
        return Mock(spec=None, environments=environments)

    async def run_tracker():
        tracker = VersionTracker(context, installation.pin_stage(FUNCTION))
        monkeypatch.setattr(tracker, "_is_allowed", lambda _: True)
        task = asyncio.create_task(tracker.run(lambda _: tracker.reload_pipeline(tracker.spec)))
        environment = await loads.get()
        installation.edit_file("lib/gains/data/table.txt")
        await loads.get()
        assert environment.changed_path is None
        installation.write_files({"lib/gains/shadow.py": ""})
        await loads.get()
        task.cancel()
        (path := installation.root / "lib/gains/shadow.py").unlink()
        assert environment.detect_change() and environment.changed_path == str(path)

    installation.write_files(build_stage_file("import gains"))
    monkeypatch.setattr("skyledger.worker.versions.RELOAD_INTERVAL_S", 0.01)
    loads, context = asyncio.Queue(), Mock()
    context.loader.load_pipeline, context.poller.hold_s = load_pipeline, MIN_HOLD_S
    asyncio.run(asyncio.wait_for(run_tracker(), 60))
