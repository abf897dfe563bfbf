from skyledger.registry.fence_timer import FenceTimer


def observe_silence(timer, times, silent_since=0):
    for now in times:
        timer.record_observation(now - silent_since, now)
    return timer.silent_s


def test_timer_pauses_while_the_third_site_does_not_answer():
    assert observe_silence(FenceTimer(0), [*range(11), *range(1000, 1006)]) == 15


def test_logged_silence_is_void_if_the_third_site_has_since_heard_the_site():
    assert observe_silence(FenceTimer(5000), range(100, 104), silent_since=90) == 13
