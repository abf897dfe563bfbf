"""Measures the silence of one other site, for `fence_after_s`."""

import math

MAX_OBSERVATION_GAP_S = 2.0


class FenceTimer:
    """Pauses while no third site answers, because this site may then be the isolated one."""

    def __init__(self, silent_s: float) -> None:
        self.silent_s = silent_s
        self._observed_at = -math.inf

    def record_observation(self, report_age_s: float, now: float) -> None:
        """Call for each reply of a third site, with the age of its report from the measured site."""
        if now - self._observed_at <= MAX_OBSERVATION_GAP_S:
            self.silent_s += now - self._observed_at
        self._observed_at = now
        self.record_report(report_age_s)

    def record_report(self, age_s: float) -> None:
        self.silent_s = min(self.silent_s, age_s)
