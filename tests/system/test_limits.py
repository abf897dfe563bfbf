import pytest

from skyledger.system import limits

VERSION_1 = {
    "list": "4:memory:/job/step\n1:cpu,cpuacct:/job",
    "memory/job/memory.limit_in_bytes": str(300 << 20),
    "memory/job/step/memory.limit_in_bytes": "9223372036854771712",
    "cpu,cpuacct/cpu.cfs_quota_us": "-1",
    "cpu,cpuacct/cpu.cfs_period_us": "100000",
    "cpu,cpuacct/job/cpu.cfs_quota_us": "50000",
    "cpu,cpuacct/job/cpu.cfs_period_us": "100000",
}
VERSION_2 = {
    "list": "0::/job/step",
    "job/memory.max": str(400 << 20),
    "job/cpu.max": "650000 100000",
    "job/step/memory.max": "max",
    "job/step/cpu.max": "max 100000",
}


@pytest.mark.parametrize(
    ("files", "environment", "expected"),
    [
        (VERSION_1, {}, (1, 300)),
        (VERSION_2, {"SLURM_MEM_PER_NODE": "0"}, (6, 400)),
        (VERSION_2, {"SLURM_CPUS_ON_NODE": "3", "SLURM_MEM_PER_CPU": "100"}, (3, 300)),
        ({}, {"SLURM_CPUS_ON_NODE": "128", "SLURM_MEM_PER_NODE": "200"}, (16, 200)),
    ],
)
def test_lowest_limit_applies(tmp_path, monkeypatch, files, environment, expected):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(limits, "CGROUP_LIST_PATH", tmp_path / "list")
    monkeypatch.setattr(limits, "CGROUP_DIRECTORY", tmp_path)
    monkeypatch.setattr(limits, "count_cores", lambda: 16)
    assert (limits.detect_core_count(environment), limits.detect_memory_mib(environment)) == expected
