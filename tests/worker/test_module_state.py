"""R19: no job sees what an earlier job has left in its process."""

import pytest
import uvloop

from tests.worker.site import IMAGE_BLOCK, PIPELINE_MODULE
from tests.worker.test_isolation import assert_jobs_succeed, run_jobs

CACHED_FLAT = "import functools, numpy\n@functools.cache\ndef load_flat(): return numpy.ones(4)"
SCALE_FLAT = "flat = load_flat(); flat *= 2; assert flat[0] == 2"
RECORD_PID = "(DIRECTORY / f'{os.getpid()}.pid').touch()"
RECORD_IMPORT = "with open(DIRECTORY / 'imports', 'a') as imports: print(os.getpid(), file=imports)"
RANDOM_HEADER = """
import ctypes, numpy, random
LIBC = ctypes.CDLL(None)
def draw_number(expression): return eval(expression)
def draw_in_fork(expression):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.apply(draw_number, [expression])
"""


def count_imports(site, directory, job_count=3):
    """Run jobs on one slot. The pipeline's import must contain `RECORD_IMPORT`."""
    run_jobs(site, job_count, slot_count=1)
    assert not site.failures, site.failures[0].message
    assert site.list_done_jobs() == list(range(job_count))
    return len((directory / "imports").read_text().split())


@pytest.mark.slow
@pytest.mark.parametrize(
    ("header", "body"),
    [
        ("FLATS = []", "assert not FLATS; FLATS.append(1)"),
        ("", "assert 'GAIN' not in os.environ; os.environ['GAIN'] = '2'"),
        ("import ctypes; LIBC = ctypes.CDLL(None); LIBC.srand(1)", "assert LIBC.rand() == 1804289383"),
        ("FILE = open(__file__, 'rb', buffering=0); FILE.read(1)", "assert FILE.read(6) == b'import'"),
        ("import logging; logging.basicConfig(filename=DIRECTORY / 'log')", "logging.error('job')"),
        ("import numpy; GENERATOR = numpy.random.default_rng()", "pass"),
        ("", "subprocess.run('true')"),
        (
            "import io, pyarrow.csv, pyarrow.parquet as pq; pa.set_cpu_count(4)\n"
            "pq.write_table(pyarrow.csv.read_csv(io.BytesIO(b'ra\\n1')), FILE := io.BytesIO())\n"
            "STARS = pq.read_table(FILE)",
            "assert pq.read_table(FILE) == STARS and pa.cpu_count() == 4",
        ),
    ],
)
def test_forks_of_one_import_isolate_the_jobs(install_function, tmp_path, header, body):
    assert count_imports(install_function(body, header=f"{header}\n{RECORD_IMPORT}"), tmp_path) == 1


@pytest.mark.slow
@pytest.mark.parametrize(
    ("header", "body", "cause"),
    [
        ("MEMORY = mmap.mmap(-1, 1)", "assert not MEMORY[0]; MEMORY[0] = 1", "shared memory"),
        (
            "import socket; READER, WRITER = socket.socketpair()",
            "WRITER.send(b'12'); assert READER.recv(1) == b'1'",
            "leaves socket:",
        ),
        (
            "import sqlite3; DATABASE = sqlite3.connect(DIRECTORY / 'flats.db')",
            "DATABASE.execute('select 1')",
            "flats.db open",
        ),
        (
            "import ctypes; LIBC = ctypes.CDLL(None)\n"
            "LIBC.pthread_create(ctypes.byref(ctypes.c_ulong()), None, LIBC.pause, None)",
            "assert len(os.listdir('/proc/self/task')) > 1",
            "a thread",
        ),
    ],
)
def test_each_job_imports_what_a_fork_would_share_or_lose(install_function, caplog, header, body, cause):
    site = install_function(body, header=header, unchecked_inputs=("{pipeline}/flats.db",))
    run_jobs(site, 3, slot_count=1)
    assert site.list_done_jobs() == [0, 1, 2] and not site.failures and caplog.text.count(cause) == 1


@pytest.mark.slow
@pytest.mark.parametrize(
    ("header", "expression", "value_count"),
    [
        ("", "random.random()", 4),
        ("", "numpy.random.random()", 4),
        ("GENERATOR = random.Random()", "GENERATOR.random()", 4),
        ("GENERATOR = numpy.random.RandomState()", "GENERATOR.normal()", 4),
        ("GENERATOR = numpy.random.default_rng()", "GENERATOR.spawn(1)[0].random()", 4),
        ("random.random()", "random.random()", 4),
        ("numpy.random.random()", "numpy.random.random()", 4),
        ("GENERATOR = numpy.random.default_rng()", "draw_in_fork('GENERATOR.random()')", 4),
        ("numpy.random.random()", "draw_in_fork('numpy.random.random()')", 4),
        ("LIBC.srand(random.SystemRandom().getrandbits(31))", "LIBC.rand()", 4),
        ("LIBC.srand48(random.SystemRandom().getrandbits(31))", "LIBC.lrand48()", 4),
        ("random.seed(1)", "random.random()", 1),
        ("numpy.random.seed(1)", "numpy.random.random()", 1),
    ],
)
def test_jobs_draw_what_they_would_after_their_own_import(
    install_function, tmp_path, header, expression, value_count
):
    body = f"with open(DIRECTORY / 'draws', 'a') as file: print({expression}, file=file)"
    run_jobs(install_function(body, header=RANDOM_HEADER + header), 4, slot_count=1)
    values = (tmp_path / "draws").read_text().split()
    assert (len(values), len(set(values))) == (4, value_count)


@pytest.mark.slow
def test_buffered_lines_of_the_import_and_of_each_job_are_written_once(install_function, tmp_path):
    header = f"FILE = open(DIRECTORY / 'lines', 'w'); print('import', file=FILE)\n{RECORD_IMPORT}"
    assert count_imports(install_function("print('job', file=FILE)", header=header), tmp_path) == 1
    assert (tmp_path / "lines").read_text().split() == ["import", "job", "job", "job"]


@pytest.mark.slow
def test_only_the_first_job_waits_for_pyarrow_to_import_pandas(install_function, tmp_path):
    body = """
        if "pandas" not in sys.modules:
            (DIRECTORY / f"{os.getpid()}.pid").touch()
        pa.array([1.0])"""
    run_jobs(site := install_function(body, header="import sys"), 4, slot_count=1)
    assert len(site.list_done_jobs()) == 4 and len(list(tmp_path.glob("*.pid"))) == 1


@pytest.mark.slow
def test_job_does_not_see_the_cache_of_a_library(install_function, tmp_path, monkeypatch):
    (library_directory := tmp_path / "site-packages").mkdir()
    (library_directory / "flats.py").write_text(CACHED_FLAT)
    monkeypatch.syspath_prepend(library_directory)
    assert_jobs_succeed(install_function(f"from flats import load_flat; {SCALE_FLAT}"), 6)


@pytest.mark.slow
@pytest.mark.parametrize(("definition", "slot_count"), [("def", 1), ("def", 2), ("async def", 1)])
def test_job_does_not_see_the_cache_of_an_earlier_job(install_function, definition, slot_count):
    run_jobs(site := install_function(SCALE_FLAT, definition, CACHED_FLAT), 6, slot_count=slot_count)
    assert site.list_done_jobs() == list(range(6)) and not site.failures


@pytest.mark.slow
def test_job_does_not_see_the_state_of_a_failed_job(install_function):
    body = f"{SCALE_FLAT}; raise ValueError('bad bias')"
    run_jobs(site := install_function(body, header=CACHED_FLAT), 3, slot_count=1)
    assert [text.splitlines()[0] for text in site.get_failure_messages().values()] == [
        "ValueError: bad bias"
    ] * 3


@pytest.mark.slow
@pytest.mark.parametrize(
    "function",
    [
        f"def image(batch): {SCALE_FLAT}; return build_result(batch)",
        f"async def image(batch): {SCALE_FLAT}; yield build_result(batch)",
    ],
)
@pytest.mark.parametrize("slot_count", [1, 2])
def test_call_of_a_batch_function_does_not_see_the_state_of_another(install_pipeline, function, slot_count):
    async def run_leases(site):
        async with site.start_worker(slot_count):
            for job in range(3):
                site.grant_lease(IMAGE_BLOCK, [job])
            await site.wait_until_idle()

    source = f"""{CACHED_FLAT}
import skyledger
def build_result(batch):
    outputs = dict.fromkeys(["image", "mask"], [b""] * len(batch))
    return skyledger.BatchResult(outputs, indexes=numpy.arange(len(batch)))
{function}
def patch(job): ..."""
    site = install_pipeline(source, image={"function": None, "batch_function": f"{PIPELINE_MODULE}:image"})
    uvloop.run(run_leases(site))
    assert site.list_done_jobs() == [0, 1, 2] and not site.failures


@pytest.mark.slow
@pytest.mark.parametrize("definition", ["def", "async def"])
def test_shares_module_state_keeps_the_process(install_function, tmp_path, definition):
    site = install_function(f"load_flat(); {RECORD_PID}", definition, CACHED_FLAT, shares_module_state=True)
    run_jobs(site, 4, slot_count=1)
    assert len(site.list_done_jobs()) == 4 and len(list(tmp_path.glob("*.pid"))) == 1


@pytest.mark.slow
def test_async_call_does_not_see_the_cache_of_a_concurrent_one(install_function, caplog):
    run_jobs(site := install_function(SCALE_FLAT, "async def", imports=CACHED_FLAT), 6, slot_count=65)
    assert len(site.list_done_jobs()) == 6 and not site.failures
    assert caplog.text.count("pipeline.image.shares_module_state = true lets them share one") == 1


@pytest.mark.slow
def test_thread_of_the_import_keeps_no_state_for_the_next_job(install_function):
    header = """
import threading
REQUESTS, REPLIES = os.pipe(), os.pipe()
def count_requests():
    for count in range(100):
        os.read(REQUESTS[0], 1)
        os.write(REPLIES[1], bytes([count]))
threading.Thread(target=count_requests, daemon=True).start()"""
    body = "os.write(REQUESTS[1], b'x'); assert os.read(REPLIES[0], 1) == bytes(1)"
    assert_jobs_succeed(install_function(body, header=header), 5)


@pytest.mark.slow
def test_jobs_in_new_processes_get_distinct_numbers_and_lose_no_buffered_line(
    install_function, tmp_path_factory
):
    # A new file in the pipeline's directory could discard the other slot's attempt, which then draws again.
    path = tmp_path_factory.mktemp("output") / "draws"
    header = f"import numpy\nGENERATOR, FILE = numpy.random.default_rng(), open('{path}', 'a')"
    body = "print(GENERATOR.random(), numpy.random.random(), file=FILE)"
    assert_jobs_succeed(install_function(body, header=header), 6)
    assert len(set(path.read_text().split())) == 12
