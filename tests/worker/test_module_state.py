"""R19: no job sees what an earlier job has left in the pipeline's modules."""

import importlib
import os
import sys
import textwrap
import tracemalloc
import types

import numpy as np
import pyarrow as pa
import pytest
import uvloop

from skyledger.worker.processes import module_state
from skyledger.worker.processes.module_state import ModuleState
from tests.worker.site import IMAGE_BLOCK, PIPELINE_MODULE
from tests.worker.test_isolation import assert_jobs_succeed, run_jobs

IMPORTS = """
import abc, collections, ctypes, dataclasses, enum, functools, itertools, json, logging, os, pathlib
import random, re, sys, threading, types, typing, warnings
import numpy as np
import pyarrow as pa
DIRECTORY = pathlib.Path(__file__).parent
"""
CACHED_FLAT = "import functools, numpy\n@functools.cache\ndef load_flat(): return numpy.ones(4)"
SCALE_FLAT = "flat = load_flat(); flat *= 2; assert flat[0] == 2"
RECORD_PID = "(DIRECTORY / f'{os.getpid()}.pid').touch()"
FRAME = """
import pandas as pd
COLUMNS = {"ra": [1.0, 2.0], "band": ["g", "r"], "kind": pd.Categorical(["star", "galaxy"])}
FRAME = pd.DataFrame(COLUMNS | {"time": pd.date_range("2026-01-01", periods=2, tz="UTC")})"""


@pytest.fixture
def compare_state(tmp_path, monkeypatch):
    """Return a function that imports `header`, runs `statement` as a job, and describes the change."""

    def compare(header, statement):
        source = f"{IMPORTS}{textwrap.dedent(header)}\ndef run_job():\n    {statement}\n"
        (tmp_path / "stateful.py").write_text(source)
        state = ModuleState(frozenset(["stateful"]))
        module = importlib.import_module("stateful")
        cause = state.record_baseline()
        module.run_job()
        return cause or state.find_change()

    (tmp_path / "stateful_helper.py").write_text("VALUES = []")
    np.save(tmp_path / "flat.npy", np.ones(4))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("GAIN", "1")
    yield compare
    for name in ("stateful", "stateful_helper"):
        sys.modules.pop(name, None)


@pytest.mark.parametrize(
    ("header", "statement"),
    [
        ("", "global FLAT; FLAT = 1"),
        ("FLAT = 1", "global FLAT; del FLAT"),
        ("FLAT = 1", "global FLAT; FLAT = 1.0"),
        ("FLAT = np.ones((400, 400))[::2].T", "FLAT[7, 7] = 2"),
        ("FLAT = np.ones((400, 400), order='F')", "FLAT[7, 7] = 2"),
        ("FLAT = np.ma.ones(4)", "FLAT[0] = np.ma.masked"),
        ("FLAT = np.array([[], None], object)", "FLAT[0].append(1)"),
        ("FLAT = np.load(DIRECTORY / 'flat.npy', mmap_mode='c')", "FLAT[0] = 2"),
        ("FLAT = {'bands': [collections.deque()]}", "FLAT['bands'][0].append(1)"),
        ("@functools.cache\ndef load(): return 1", "load()"),
        ("@functools.lru_cache(4)\ndef load(): return [1]\nload()", "load().append(2)"),
        ("load = functools.cache(np.ones)", "load(4)"),
        ("def load(cache=[]): cache.append(1)", "load()"),
        ("def load(*, cache=[]): cache.append(1)", "load()"),
        ("append = (lambda cache: lambda: cache.append(1))([])", "append()"),
        ("append = functools.partial([].append, 1)", "append()"),
        ("", "run_job.flat = 1"),
        ("class Camera: flats = []", "Camera.flats.append(1)"),
        ("class Camera:\n @staticmethod\n @functools.cache\n def load(): return 1", "Camera.load()"),
        ("class Camera: __slots__ = ['gain']\nCAMERA = Camera()", "CAMERA.gain = 2"),
        ("class Camera:\n def __getstate__(self): return 1\nCAMERA = Camera()", "CAMERA.gain = 2"),
        ("class Flats(list): pass\nFLATS = Flats()", "FLATS.append(1)"),
        ("FLATS = types.ModuleType('flats')", "FLATS.gain = 2"),
        ("NUMBERS = itertools.count()", "next(NUMBERS)"),
        ("NUMBERS = (number for number in range(9))", "next(NUMBERS)"),
        ("GENERATOR = np.random.default_rng()", "GENERATOR.random()"),
        ("GENERATOR = random.Random()", "GENERATOR.random()"),
        ("LOCAL = threading.local()", "LOCAL.gain = 2"),
        ("LOCK = threading.Lock()", "LOCK.acquire()"),
        ("LIBRARY = ctypes.CDLL(None); LIBRARY.rand", "LIBRARY.rand()"),
        ("import stateful_helper", "stateful_helper.VALUES.append(1)"),
        ("", "import stateful_helper; stateful_helper.VALUES.append(1)"),
        ("", "os.environ['GAIN'] = '2'"),
        ("FLATS = collections.OrderedDict(g=1, r=2)", "FLATS.move_to_end('g')"),
        ("FLATS = collections.defaultdict(int, g=1)", "FLATS['r'] = FLATS.pop('g')"),
        ("import array\nFLAT = array.array('d', [1])", "FLAT[0] = 2"),
        ("TEXT = 'a' * 200_000", "global TEXT; TEXT = 'b' * 200_000"),
        ("VALUES = pa.py_buffer(bytes(8))", "global VALUES; VALUES = pa.py_buffer(b'12345678')"),
        ("rand = ctypes.CDLL(None).rand", "rand()"),
        ("ROW = np.zeros(1, 'f4,f4')[0]", "ROW['f0'] = 2"),
        ("GENERATOR = np.random.default_rng()", "GENERATOR.spawn(1)"),
        ("GENERATOR = np.random.RandomState()", "GENERATOR.normal()"),
        ("VALUES = pa.array([1.0])", "np.frombuffer(VALUES.buffers()[1])[0] = 2"),
        ("VALUES = pa.py_buffer(bytearray(16))[8:][:4]", "memoryview(VALUES.parent.parent)[8] = 2"),
        ("class Mask(enum.Flag): BAD = 1", "Mask.BAD.count = 1"),
        ("class Root(pathlib.PosixPath): pass\nROOT = Root()", "ROOT.count = 1"),
        ("class Camera: __dict__ = property(lambda _: {})\nCAMERA = Camera()", "CAMERA.gain = 2"),
        ("@functools.singledispatch\ndef scale(flux): pass", "scale.register(int, abs)"),
    ],
)
def test_change_is_detected(compare_state, header, statement):
    assert compare_state(header, statement)


@pytest.mark.parametrize(
    ("header", "statement"),
    [
        ("FLAT = np.ones((400, 400))", "FLAT * 2; str(DIRECTORY / 'flat.npy')"),
        ("TABLE = pa.table({'ra': [1.0]})", "TABLE['ra'].to_numpy(), TABLE.schema"),
        (
            "TABLE = pa.table({'ra': [1.0]})\n"
            "with pa.ipc.new_file(DIRECTORY / 'stars.arrow', TABLE.schema) as writer: writer.write(TABLE)\n"
            "TABLE = pa.ipc.open_file(pa.OSFile(str(DIRECTORY / 'stars.arrow'))).read_all(); del writer",
            "TABLE['ra'].to_numpy(), TABLE.slice(1)",
        ),
        ("LOGGER = logging.getLogger(__name__)", "LOGGER.debug('job'); warnings.warn('job', ImportWarning)"),
        ("PATTERN = re.compile('a'); LOCK = threading.Lock()", "with LOCK: PATTERN.match('a')"),
        ("with open(__file__) as file: TEXT = file.read()", "TEXT.split()"),
        ("from numpy.random import normal\nfrom random import uniform", "normal(), uniform(0, 1)"),
        ("from sys import __stderr__ as stderr", "print('job', file=stderr)"),
        ("@dataclasses.dataclass\nclass Star:\n flux: float | None = 0", "dataclasses.asdict(Star())"),
        ("class Band(enum.Enum): G = 1", "Band(1).name"),
        ("class Star(typing.NamedTuple): flux: list[float]", "Star([])._asdict()"),
        ("class Step(abc.ABC):\n @property\n def name(self): return super()", "isinstance(1, Step)"),
        ("@functools.cache\ndef load(): return 1\nload()", "load()"),
        ("class Mask(enum.IntFlag): BAD = 1; HOT = 2; EDGE = 4", "Mask.BAD | Mask.HOT, ~Mask.EDGE, Mask(8)"),
        ("@functools.singledispatch\ndef scale(flux): pass", "scale(1)"),
        ("ROOT = pathlib.Path('/data') / 'flats'", "str(ROOT), hash(ROOT), ROOT.parts"),
        ("SCHEMA = pa.schema({'ra': pa.list_(pa.float32())}, {'a': 'b'})", "SCHEMA.empty_table()"),
        ("from numpy import sqrt, mean, float32\nfrom math import sin", "sqrt(mean([sin(float32(1))]))"),
        ("LIMITS = np.float32(1), np.dtype('f4,i2'), np.s_[1:, ...], range(3), 1j, object()", "str(LIMITS)"),
        ("from datetime import *\nSTART = datetime.now(UTC), timedelta(1)", "hash(START)"),
        ("import decimal, fractions\nGAINS = decimal.Decimal(1), fractions.Fraction(1)", "hash(GAINS)"),
        ("GENERATORS = np.random.default_rng(), np.random.RandomState(), random.Random()", "pass"),
        ("FLATS = collections.OrderedDict(g=collections.defaultdict(list))", "FLATS['g'].get(1)"),
        ("import gzip\nwith gzip.open(DIRECTORY / 'flat.gz', 'wt') as file: pass", "pass"),
        ("from typing import *\nfrom numpy.typing import *\nT = Optional[NDArray[TypeVar('T')]]", "pass"),
        ("from typing import Literal\nLiteral[itertools.count()]", "Literal[object()]"),
        ("import msgspec\nBand = typing.Literal['g', 'r']", "msgspec.convert('g', Band)"),
    ],
)
@pytest.mark.filterwarnings("ignore::ImportWarning")
def test_reading_is_no_change(compare_state, header, statement):
    assert compare_state(header, statement) == ""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("header", "reading_statement", "changing_statement"),
    [
        (
            FRAME,
            "FRAME.loc[1, 'ra'], FRAME[FRAME.band == 'g'], FRAME.groupby('kind').size(), FRAME.time.max()",
            "FRAME.loc[1, 'ra'] = 5",
        ),
        (FRAME, "FRAME.to_numpy(), FRAME.merge(FRAME, on='band'), str(FRAME)", "FRAME.loc[1, 'band'] = 'i'"),
        (FRAME, "FRAME.query('ra > 1')", "np.asarray(FRAME.index)[0] = 5"),
        (
            "from astropy.constants import Constant\nC = Constant('c_test', 'c', 3, 'm/s', 0, 'test')",
            "C.to('km/s')",
            "np.asarray(C)[()] = 4",
        ),
        (f"{FRAME}.set_index('band').ra", "FRAME['g'], FRAME.sort_index()", "FRAME.index.name = 'filter'"),
        (
            "import astropy.units as u\nUNIT = u.arcsec / u.pix; SCALE = [0.2] * UNIT; LIMIT = 24 * u.ABmag",
            "SCALE.to(u.deg / u.pix), UNIT.decompose(), hash(UNIT), str(SCALE), LIMIT.to(u.Jy)",
            "SCALE[0] *= 2",
        ),
        (
            "from astropy.table import Table\nSTARS = Table({'ra': [1.0, 2.0]}, units={'ra': 'deg'})",
            "STARS['ra'].mean(), STARS[STARS['ra'] > 1], STARS[0]['ra']",
            "STARS['ra'][0] = 5",
        ),
        (
            "from astropy.time import Time\nTIMES = Time([60010.0], format='mjd'); TIMES.mjd",
            "TIMES.mjd - 60000",
            "TIMES.mjd[0] -= 60000",
        ),
        (
            "from scipy.spatial import KDTree\nTREE = KDTree(np.eye(3))",
            "TREE.query([0, 0, 1])",
            "ctypes.memset(TREE.data.ctypes.data, 1, 8)",  # The array is read-only since scipy 1.18.
        ),
        (
            "from numba.core.registry import CPUDispatcher\n@CPUDispatcher\ndef scale(flux): return 2 * flux",
            "scale(1)",
            "scale.py_func.gain = 2",
        ),
        (
            "import pydantic\nclass Camera(pydantic.BaseModel): gain: float = 1\nCAMERA = Camera()",
            "CAMERA.model_dump(), Camera(gain=2)",
            "CAMERA.gain = 2",
        ),
    ],
)
def test_library_object_is_compared(compare_state, header, reading_statement, changing_statement):
    assert compare_state(header, reading_statement) == ""
    del sys.modules["stateful"]
    assert compare_state(header, changing_statement).startswith("a job changed")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("header", "statement"),
    [
        ("from scipy.fft import fft2", "fft2(np.eye(2))"),
        ("from scipy.linalg.blas import dgemm", "dgemm(1, np.eye(2), np.eye(2))"),
        ("from scipy.spatial._distance_pybind import pdist_euclidean", "pdist_euclidean(np.eye(2))"),
    ],
)
def test_compiled_function_of_a_library_is_no_change(compare_state, header, statement):
    assert compare_state(header, statement) == ""


@pytest.mark.slow
@pytest.mark.parametrize(
    "expression",
    [
        "pa.table({'flux': np.ones(4_000_000)})",
        "[column[index:] for column in [pa.array(np.ones(40_000))] for index in range(100)]",
        "__import__('array').array('d', [1]) * 4_000_000",
        "collections.defaultdict(int, dict.fromkeys(range(400_000)))",
        "collections.deque([None] * 4_000_000)",
        "np.full(4_000_000, None)",
        "np.ones(400, [('flux', 'f8', 10_000)])",
        "'\\u00e9' * 16_000_000",
    ],
)
def test_comparison_does_not_copy_a_large_value(compare_state, expression):
    try:
        compare_state(f"import tracemalloc\nVALUE = {expression}\ntracemalloc.start()", "pass")
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert 0 < peak_bytes < 8 << 20


@pytest.mark.parametrize(
    "expression",
    [
        "pa.ipc.open_file(pa.memory_map(str(PATH))).read_all()",
        "np.frombuffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ), np.uint8)",
    ],
)
def test_size_limit_exempts_a_view_of_a_read_only_mapping(compare_state, monkeypatch, tmp_path, expression):
    monkeypatch.setattr(module_state, "MAX_STATE_BYTES", 1 << 20)
    table = pa.table({"flux": np.ones(1 << 18)})
    with pa.ipc.new_file(tmp_path / "stars.arrow", table.schema) as writer:
        writer.write_table(table)
    header = f"import mmap\nwith open(PATH := DIRECTORY / 'stars.arrow') as file: STARS = {expression}"
    assert compare_state(header, "len(STARS)") == ""


@pytest.mark.parametrize(
    ("import_duration_s", "expected_cause"),
    [(0, "stateful.GAINS cannot be compared (the modules hold too many instances)"), (1, "")],
)
def test_instance_limit_grows_with_the_import_duration(
    compare_state, monkeypatch, import_duration_s, expected_cause
):
    clock = types.SimpleNamespace(monotonic=iter([0, import_duration_s]).__next__)
    monkeypatch.setattr(module_state, "time", clock)
    assert compare_state("GAINS = list(np.arange(20_000))", "pass") == expected_cause


@pytest.mark.slow
def test_comparison_of_a_long_chain_does_not_overflow_the_stack(install_function):
    header = "import sys\nsys.setrecursionlimit(10**6)\nCHAIN = []\nfor _ in range(200_000): CHAIN = [CHAIN]"
    assert_jobs_succeed(install_function("assert sys.getrecursionlimit() == 10**6", header=header), 2)


@pytest.mark.slow
def test_comparison_does_not_convert_the_units_of_a_wcs(compare_state):
    header = """
    from astropy.wcs import WCS
    GRID = WCS(naxis=2)
    GRID.wcs.ctype, GRID.wcs.cunit, GRID.wcs.cdelt = ["RA---TAN", "DEC--TAN"], ["arcsec"] * 2, [-0.2, 0.2]
    """
    assert compare_state(header, "assert GRID.wcs.cdelt[1] == 0.2").startswith("stateful.GRID cannot be")


@pytest.mark.parametrize(
    "base", ["object", "dict", "list", "set", "str", "collections.OrderedDict", "random.Random", "np.ndarray"]
)
def test_comparison_calls_no_method_of_an_object_or_its_class(compare_state, base):
    header = f"""
    def record_call(*arguments): os.environ["GAIN"] = "2"
    class Meta(type): pass
    class Camera({base}, metaclass=Meta): __slots__ = ["gain"]
    CAMERA = Camera(*[4] * issubclass(Camera, np.ndarray))
    for name in "getattribute getattr reduce reduce_ex getstate iter len hash eq repr array_finalize".split():
        type.__setattr__(Camera, f"__{{name}}__", record_call)
        setattr(Meta, f"__{{name}}__", record_call)
    """
    assert compare_state(header, "pass") == "" and os.environ["GAIN"] == "1"


def test_change_names_its_global(compare_state):
    assert compare_state("BIAS, FLAT, MASK = [], [], []", "FLAT.append(1)") == "a job changed stateful.FLAT"


@pytest.mark.parametrize(("mode", "is_compared"), [("r", True), ("c", False)])
def test_size_limit_exempts_a_read_only_mapping(compare_state, monkeypatch, tmp_path, mode, is_compared):
    monkeypatch.setattr(module_state, "MAX_STATE_BYTES", 1 << 20)
    np.save(tmp_path / "flat.npy", np.ones(1 << 18))
    cause = compare_state(f"FLAT = np.load(DIRECTORY / 'flat.npy', mmap_mode={mode!r})", "FLAT.sum()")
    assert cause == (
        "" if is_compared else "stateful.FLAT cannot be compared (the modules hold too much data)"
    )


@pytest.mark.slow
@pytest.mark.parametrize(("definition", "slot_count"), [("def", 1), ("def", 2), ("async def", 1)])
def test_job_does_not_see_the_cache_of_an_earlier_job(install_function, caplog, definition, slot_count):
    run_jobs(site := install_function(SCALE_FLAT, definition, CACHED_FLAT), 6, slot_count=slot_count)
    assert site.list_done_jobs() == list(range(6)) and not site.failures
    assert caplog.text.count(f"a job changed {PIPELINE_MODULE}.load_flat") == 1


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
def test_call_of_a_batch_function_does_not_see_the_state_of_an_earlier_call(install_pipeline, function):
    async def run_leases(site):
        async with site.start_worker(1):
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
def test_jobs_in_new_processes_get_distinct_numbers_and_lose_no_buffered_line(install_function, tmp_path):
    header = "import numpy\nGENERATOR, FILE = numpy.random.default_rng(), open(DIRECTORY / 'draws', 'a')"
    body = "print(GENERATOR.random(), numpy.random.random(), file=FILE)"
    assert_jobs_succeed(install_function(body, header=header), 6)
    assert len(set((tmp_path / "draws").read_text().split())) == 12
