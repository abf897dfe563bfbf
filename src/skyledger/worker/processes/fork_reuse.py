"""Decides when the jobs of a stateless function stop getting a fork each, which takes 10 to 30 ms."""

from skyledger.software.observations import Observation

MIN_EQUAL_CALLS = 4
MAX_CALL_S = 2.0


class ForkReuse:
    """A kept fork repeats no lazy import, so each of its jobs gets `common_observation` in its record.

    It is kept only while all jobs read the same, so that no record has another job's files.
    """

    def __init__(self) -> None:
        self.common_observation: Observation | None = None  # Set once the next fork is to be kept.
        self._digest = b""
        self._equal_count = 0

    def record_call(self, observation: Observation, duration_s: float) -> bool:
        """Return whether the process may run another call."""
        if self.common_observation is not None:
            return observation.facts_digest == self._digest
        is_equal = observation.facts_digest == self._digest and duration_s <= MAX_CALL_S
        self._digest, self._equal_count = observation.facts_digest, self._equal_count * is_equal + 1
        if self._equal_count >= MIN_EQUAL_CALLS:
            self.common_observation = observation
        return True
