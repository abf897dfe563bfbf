"""Looks for files beyond their likely stores."""

from dataclasses import dataclass

from skyledger.protocol.files import FileRef
from skyledger.protocol.store import CHECK_FILES, CheckReply, FileState
from skyledger.store.peers import CHECK_TIMEOUT_S, StorePeers
from skyledger.store.placement import get_file_key
from skyledger.system.concurrency import process_items

SEARCH_BATCH_SIZE = 12  # The number of stores that one search asks at a time.

_Answers = dict[str, tuple[FileState, int | None]]  # A file's state and the contents token, by store.


@dataclass(frozen=True, slots=True)
class SearchResult:
    """What the stores of one site answered about one file."""

    holders: list[str]
    is_complete: bool  # R8 refuses the file, or every store answered HELD or ABSENT.
    absence_tokens: list[int | None] | None  # Their contents tokens, if each is sure that it is ABSENT.
    is_in_flight: bool


def should_search_all_stores(peers: StorePeers, *, has_silent_source: bool) -> bool:
    """A silent source site fails every fetch, and searching after each would connect all pairs of stores."""
    return not has_silent_source or len(peers.placements[peers.site].stores) <= SEARCH_BATCH_SIZE


async def search_site(peers: StorePeers, site: str, files: list[FileRef]) -> list[SearchResult]:
    """Ask the stores in batches, in each file's ranking order. Only an absent file involves them all."""
    placement = peers.placements[site]
    answers: dict[FileRef, _Answers] = {file: {} for file in files}
    unresolved = list(answers)
    for start in range(0, len(placement.stores), SEARCH_BATCH_SIZE):
        by_store: dict[str, list[FileRef]] = {}
        for file in unresolved:
            for store in placement.rank_stores(get_file_key(file))[start : start + SEARCH_BATCH_SIZE]:
                by_store.setdefault(store, []).append(file)
        await _ask_stores(peers, by_store, answers)
        unresolved = [
            file
            for file in unresolved
            if all(state not in (FileState.HELD, FileState.REFUSED) for state, _ in answers[file].values())
            and (answers[file] or site == peers.site)  # Otherwise that site is cut off.
        ]
    return [_summarize_answers(answers[file], len(placement.stores)) for file in files]


async def _ask_stores(
    peers: StorePeers, by_store: dict[str, list[FileRef]], answers: dict[FileRef, _Answers]
) -> None:
    async def ask_store(store: str) -> None:
        reply = await peers.call_store(store, CHECK_FILES, by_store[store], timeout_s=CHECK_TIMEOUT_S)
        if isinstance(reply, CheckReply):
            for file, state in zip(by_store[store], reply.states, strict=True):
                answers[file][store] = (state, reply.contents_token)

    await process_items(ask_store, by_store, SEARCH_BATCH_SIZE)


def _summarize_answers(answers: _Answers, store_count: int) -> SearchResult:
    stores = sorted(answers)
    states, tokens = [answers[store][0] for store in stores], [answers[store][1] for store in stores]
    holders = [store for store, state in zip(stores, states, strict=True) if state == FileState.HELD]
    is_in_flight = FileState.IN_FLIGHT in states
    is_complete = FileState.REFUSED in states or len(holders) + states.count(FileState.ABSENT) == store_count
    is_absent = states.count(FileState.ABSENT) == store_count and None not in tokens
    return SearchResult(holders, is_complete, tokens if is_absent else None, is_in_flight)
