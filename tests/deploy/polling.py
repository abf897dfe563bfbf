import time

TIMEOUT_S = 120


def wait_until(predicate):
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT_S} s"
        time.sleep(0.25)
    return result
