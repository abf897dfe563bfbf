"""Large outputs are neither joined nor given fresh memory."""

import hashlib
import pickle

import numpy as np
import pyarrow as pa
import pytest

from skyledger.worker.buffer_pool import MIN_POOLED_BYTES, BufferPool
from tests.worker.site import IMAGE_BLOCK
from tests.worker.test_isolation import build_command_keys, run_jobs


def get_address(buffer):
    return pa.py_buffer(buffer).address


@pytest.mark.parametrize(
    "derive",
    [
        lambda view: view[8:],
        lambda view: np.frombuffer(view[8:], np.uint8)[8:],
        lambda view: pa.py_buffer(view[8:])[8:],
        lambda view: pickle.PickleBuffer(view).raw().toreadonly(),
    ],
)
def test_memory_is_reused_only_after_its_last_view_has_died(derive):
    pool = BufferPool()
    address = get_address(first := pool.allocate_buffer(MIN_POOLED_BYTES))
    derived = derive(first)
    del first
    assert get_address(second := pool.allocate_buffer(MIN_POOLED_BYTES)) != address
    del derived
    assert get_address(pool.allocate_buffer(MIN_POOLED_BYTES + 1)) == address != get_address(second)


@pytest.mark.slow
@pytest.mark.parametrize("is_command", [False, True])
def test_pack_of_two_large_outputs_has_their_bytes(install_function, is_command):
    script = "head -c 5000001 /dev/urandom > image; (echo mask; cat image) > mask"
    body = f"os.system({script!r}); return {{name: pathlib.Path(name) for name in ('image', 'mask')}}"
    run_jobs(site := install_function(body, **(build_command_keys(script) if is_command else {})), 5)
    assert site.list_done_jobs() == [0, 1, 2, 3, 4]
    packs = [pack for completion in site.completions for pack in completion.packs]
    assert all(pack.block == IMAGE_BLOCK for pack in packs) and sum(pack.size for pack in packs) == 50_000_035
    for pack in packs:
        contents = bytes(site.files[pack])
        assert hashlib.sha256(contents).digest() == pack.digest
        images, masks = np.split(np.frombuffer(contents, np.uint8), [pack.size // 10_000_007 * 5_000_001])
        assert np.array_equal(images.reshape(-1, 5_000_001), masks.reshape(-1, 5_000_006)[:, 5:])
