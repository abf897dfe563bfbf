"""Host names, addresses and host ranges such as "n[0-399]"."""

import re
from collections.abc import Sequence

MAX_HOST_COUNT = 100_000  # In one list.

_HOST = re.compile(r"[A-Za-z0-9_.-]+|\[[0-9A-Fa-f.]*:[0-9A-Fa-f:.]+\]")
_ADDRESS = re.compile(rf"(?:{_HOST.pattern}):([0-9]{{1,5}})")
_INTERVAL = r"[0-9]{1,9}(?:-[0-9]{1,9})?"
_RANGE = re.compile(rf"\[({_INTERVAL}(?:,{_INTERVAL})*)\]")


def expand_ranges(key: str, patterns: Sequence[str]) -> tuple[str, ...]:
    """Expand one range in each pattern, as Slurm does: "n[08-10,15]" is n08, n09, n10 and n15."""
    expanded: list[str] = []
    for pattern in patterns:
        if (match := _RANGE.search(pattern)) is None:
            expanded.append(pattern)
            continue
        prefix, suffix = pattern[: match.start()], pattern[match.end() :]
        for interval in match[1].split(","):
            numbers, width = _parse_interval(interval)
            if not numbers:
                raise ValueError(f"{key}: the range {interval} in {pattern!r} is descending")
            if len(expanded) + len(numbers) > MAX_HOST_COUNT:
                raise ValueError(f"{key}: {pattern!r} exceeds the limit of {MAX_HOST_COUNT:,} hosts")
            expanded += [f"{prefix}{number:0{width}d}{suffix}" for number in numbers]
    return tuple(expanded)


def replace_in_range(pattern: str, offset: int, replacement: str) -> list[str]:
    """Return patterns that expand like `pattern`, except that element `offset` is `replacement`."""
    if (match := _RANGE.search(pattern)) is None:
        return [replacement]
    before: list[str] = []
    after: list[str] = []
    for interval in match[1].split(","):
        numbers, width = _parse_interval(interval)
        for intervals, part in ((before, numbers[: max(0, offset)]), (after, numbers[max(0, offset + 1) :])):
            if part:
                intervals.append("-".join(f"{number:0{width}d}" for number in sorted({part[0], part[-1]})))
        offset -= len(numbers)
    head, tail = (
        [_RANGE.sub(f"[{','.join(each)}]", pattern, count=1)] if each else [] for each in (before, after)
    )
    return [*head, replacement, *tail]


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def validate_host(key: str, host: str) -> None:
    if not _HOST.fullmatch(host):
        raise ValueError(f"{key}: expected a host name or IP address without a port, got {host!r}")


def validate_address(key: str, address: str) -> None:
    match = _ADDRESS.fullmatch(address)
    if match is None or not 1 <= int(match[1]) <= 65535:
        raise ValueError(f'{key}: expected "host:port" with a port from 1 to 65535, got {address!r}')


def _parse_interval(interval: str) -> tuple[range, int]:
    """Return the numbers of "FIRST-LAST" or "NUMBER", and their minimum digit count."""
    first, _, last = interval.partition("-")
    return range(int(first), int(last or first) + 1), len(first)
