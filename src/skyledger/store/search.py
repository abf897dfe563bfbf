"""Looks for files beyond their likely stores."""

from collections.abc import Collection
from dataclasses import dataclass
from itertools import product
from typing import NamedTuple

from skyledger.net.rpc import Method
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import CHECK_FILES, CheckReply, FileState
from skyledger.store.peers import StorePeers
from skyledger.store.placement import Placement, get_file_key
from skyledger.system.concurrency import process_items

SEARCH_BATCH_SIZE = 12  # The number of stores that one search asks at a time.


class _Answer(NamedTuple):
    state: FileState
    contents_token: int | None
    is_site_wide: bool
    store_count: int
    is_admitted: bool


_Answers = dict[str, _Answer]  # By store.
_CheckMethod = Method[list[FileRef], CheckReply]


@dataclass(frozen=True, slots=True)
class SearchResult:
    """What the stores of one site answered about one file."""

    holders: list[str]
    is_complete: bool  # R8 refuses the file, or no store but `holders` can have it.
    # The contents tokens of the searched stores, if each is sure that the file is ABSENT.
    absence_tokens: list[int | None] | None
    is_in_flight: bool
    admitted_holders: list[str]  # The `holders` whose copies count.


def select_searched_sites(
    peers: StorePeers, sites: list[str], holder_sites: Collection[str] | None
) -> list[str]:
    """Return those of `sites` to search while a source site is silent, which fails every fetch from it.

    A search of a site without the file asks all its stores, so each fetch would connect all pairs of stores.
    """
    if holder_sites is None or len(peers.placements[peers.site].stores) <= SEARCH_BATCH_SIZE:
        return sites
    return [site for site in sites if site in holder_sites]


async def search_site(
    peers: StorePeers, site: str, files: list[FileRef], method: _CheckMethod = CHECK_FILES
) -> list[SearchResult]:
    """Ask the stores in batches, in each file's ranking order. Only an absent file involves them all."""
    placement = peers.placements[site]
    answers: dict[FileRef, _Answers] = {file: {} for file in files}
    unresolved = list(answers)
    health = peers.health[site]
    down_stores = set(filter(health.is_store_down, health.outages))  # Asked only if no other has the file.
    for is_down, start in product((False, True), range(0, len(placement.stores), SEARCH_BATCH_SIZE)):
        by_store: dict[str, list[FileRef]] = {}
        for file in unresolved:
            for store in placement.rank_stores(get_file_key(file))[start : start + SEARCH_BATCH_SIZE]:
                if (store in down_stores) == is_down:
                    by_store.setdefault(store, []).append(file)
        await _ask_stores(peers, method, by_store, answers)
        unresolved = [
            file
            for file in unresolved
            if not _ends_search(answers[file], placement)
            and (answers[file] or site == peers.site or not by_store)  # Otherwise that site is cut off.
        ]
    return [_summarize_answers(answers[file], placement) for file in files]


def _ends_search(answers: _Answers, placement: Placement) -> bool:
    if any(answer.state in (FileState.HELD, FileState.REFUSED) for answer in answers.values()):
        return True
    return _spans_two_mounts([store for store in answers if answers[store].is_site_wide], placement)


def _spans_two_mounts(stores: list[str], placement: Placement) -> bool:
    """R16.4: one host's view of site storage proves nothing."""
    return len(set(map(placement.get_mount, stores))) > 1


async def _ask_stores(
    peers: StorePeers,
    method: _CheckMethod,
    by_store: dict[str, list[FileRef]],
    answers: dict[FileRef, _Answers],
) -> None:
    async def ask_store(store: str) -> None:
        reply = await peers.call_store(store, method, by_store[store])
        if isinstance(reply, CheckReply):
            for file, state in zip(by_store[store], reply.states, strict=True):
                answers[file][store] = _Answer(
                    state, reply.contents_token, reply.is_site_wide, reply.store_count, reply.is_admitted
                )

    await process_items(ask_store, by_store, SEARCH_BATCH_SIZE)


def _summarize_answers(answers: _Answers, placement: Placement) -> SearchResult:
    stores = sorted(answers)
    states = [answers[store].state for store in stores]
    holders = [store for store in stores if answers[store].state == FileState.HELD]
    absent_stores = [store for store in stores if answers[store].state == FileState.ABSENT]
    tokens = [answers[store].contents_token for store in absent_stores]
    store_count = max([len(placement.stores), *(answer.store_count for answer in answers.values())])
    is_proven = bool(tokens)
    if any(answer.is_site_wide for answer in answers.values()):  # A silent store has no files of its own.
        store_count, is_proven = len(answers), _spans_two_mounts(absent_stores, placement)
    missing_count = len(tokens) + states.count(FileState.NOT_VISIBLE)
    is_complete = FileState.REFUSED in states or len(holders) + missing_count == store_count
    is_absent = missing_count == store_count and is_proven and None not in tokens
    admitted_holders = [store for store in holders if answers[store].is_admitted]
    return SearchResult(
        holders, is_complete, tokens if is_absent else None, FileState.IN_FLIGHT in states, admitted_holders
    )
