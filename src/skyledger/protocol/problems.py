"""A condition that needs an operator's attention. `status` prints one line for each."""

from skyledger.protocol.files import Message


class Problem(Message, frozen=True):
    """It is derived from current state for each report, so it disappears together with its cause."""

    cause: str  # Names the site or node.
    remedy: str  # An imperative clause, with the command if there is one.
    # The campaign cannot complete without an operator. Only such a problem makes it "blocked", which ends
    # `run` and `release publish --wait`.
    is_blocking: bool = False

    def __str__(self) -> str:
        return f"{self.cause}; remedy: {self.remedy}"
