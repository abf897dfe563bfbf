"""The process pool for work on millions of images."""

import multiprocessing
import os
import signal
import threading
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor


def create_executor(process_count: int, preloaded_module: str) -> Executor:
    """Uses processes because threads lose more to the interpreter lock than they gain.

    See journal/planning-speed.md. The fork server is safe when the caller has other threads; `fork` is not.
    """
    if process_count == 1:
        return ThreadPoolExecutor(max_workers=1)
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([preloaded_module])
    return ProcessPoolExecutor(process_count, context, _initialize_process)


def _initialize_process() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # Ctrl-C prints no traceback per process.
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    """Without this, a pool process would wait on its task queue for ever after its parent is killed."""
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
