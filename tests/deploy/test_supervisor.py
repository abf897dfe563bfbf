import asyncio

from skyledger.config.cluster import Role
from skyledger.deploy import supervisor
from skyledger.deploy.assignment import NodeCommand
from skyledger.deploy.control import find_supervisor
from tests.net.harness import wait_until

SCRIPT = 'if [ "$1" = store ]; then exit 4; else exit 1; fi'


def test_supervisor_restarts_a_crashed_node_but_not_a_refused_one(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "SKYLEDGER_COMMAND", ("/bin/sh", "-c", SCRIPT))
    monkeypatch.setattr(supervisor, "POLL_INTERVAL_S", 0.01)
    monkeypatch.setattr(supervisor, "INITIAL_RESTART_DELAY_S", 0.01)
    cluster_path = tmp_path / "cluster.toml"
    commands = [NodeCommand(f"a-{role}-0", "a", role, cluster_path) for role in (Role.REGISTRY, Role.STORE)]

    async def run():
        machine = supervisor.Supervisor(cluster_path, commands, tmp_path)
        task = asyncio.create_task(machine.run())
        await wait_until(lambda: any(each.is_refused for each in machine._get_status().processes))
        exit_count = machine._get_status().processes[0].exit_count
        await wait_until(lambda: machine._get_status().processes[0].exit_count > exit_count + 2)
        crashed, refused = machine._get_status().processes
        assert (crashed.is_refused, refused.is_refused, refused.exit_count) == (False, True, 1)
        machine._request_stop(0)
        await task

    asyncio.run(run())


def test_start_waits_for_a_stopping_supervisor(tmp_path, monkeypatch):
    """The worker ignores SIGTERM, as one with a running job does."""
    script = f"trap '' TERM; touch {tmp_path}/ready; exec sleep 60"
    monkeypatch.setattr(supervisor, "SKYLEDGER_COMMAND", ("/bin/sh", "-c", script))
    cluster_path = tmp_path / "cluster.toml"
    commands = [NodeCommand("a-worker-0", "a", Role.WORKER, cluster_path)]

    async def run():
        machine = supervisor.Supervisor(cluster_path, commands, tmp_path)
        task = asyncio.create_task(machine.run())
        await wait_until((tmp_path / "ready").exists)
        assert await asyncio.to_thread(find_supervisor, cluster_path)
        machine._request_stop(0.5)
        assert await asyncio.to_thread(find_supervisor, cluster_path) is None
        await task

    asyncio.run(run())
