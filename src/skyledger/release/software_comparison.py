"""Compares the records of a campaign's results (R18). `status`, publication and `verify` share it."""

import asyncio
from collections.abc import Iterable, Sequence

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.software import (
    ComparisonQuery,
    ComparisonReply,
    ComparisonRule,
    Finding,
    FindingKind,
    SoftwareUse,
    UseKey,
)
from skyledger.software.conflicts import Conflict, ConflictDetector, select_shared_facts
from skyledger.software.exclusions import NameFilter
from skyledger.software.markers import list_polled_names
from skyledger.software.records import Record, format_name
from skyledger.software.selection import select_facts
from skyledger.specs.pipeline import CHANGED_ENVIRONMENT, SOFTWARE_DIGEST_LENGTH, UNRECORDED_ENVIRONMENT
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches

READ_BATCH_BYTES = 4 << 20

_Group = tuple[str, str, str]  # The site, the stage and the campaign's pipeline version.


class SoftwareComparison:
    """Keeps the first finding of each kind for each site, stage and pipeline version."""

    def __init__(self, rules: Iterable[ComparisonRule]) -> None:
        self.rules = {(rule.stage, rule.reused_from, rule.version): rule for rule in rules}
        self.keys: set[UseKey] = set()
        self.own_file_uses: list[SoftwareUse] = []
        self._findings: dict[tuple[FindingKind, _Group], str] = {}
        self._detectors: dict[_Group, ConflictDetector[SoftwareUse]] = {}  # The site "" stands for all.
        self._own_names: set[tuple[_Group, str]] = set()
        self._first_labels: dict[_Group, SoftwareUse] = {}

    def list_findings(self) -> list[Finding]:
        findings = dict(self._findings)
        for scope, detector in self._detectors.items():
            for conflict in detector.conflicts:
                if scope[0] or conflict.first_source.site != conflict.second_source.site:
                    kind, predicate = _describe_conflict(conflict)
                    findings.setdefault((kind, scope), _describe_finding(scope, predicate))
        return [Finding(kind, group[0], text) for (kind, group), text in sorted(findings.items())]

    def add_use(self, use: SoftwareUse, encoded_record: bytes | None) -> None:
        """Raises `ValueError` for an invalid record."""
        self.keys.add(use.key)
        rule = self.rules.get((use.stage, use.reused_from, use.version))
        group = use.site, use.stage, rule.campaign_version if rule else use.version
        if encoded_record is not None:
            record = Record.decode(encoded_record)
            self._review_observation(group, use, rule, record)
            if rule:
                self._compare_record(group, use, rule, record)
        elif use.is_label:
            self._add_label(group, use, rule)

    def _add_finding(self, kind: FindingKind, group: _Group, predicate: str) -> None:
        self._findings.setdefault((kind, group), _describe_finding(group, predicate))

    def _review_observation(
        self, group: _Group, use: SoftwareUse, rule: ComparisonRule | None, record: Record
    ) -> None:
        unchecked = NameFilter(rule.unchecked_inputs if rule else ())
        if marker := next(
            (name for name in list_polled_names(record.facts) if not unchecked.find_pattern(name)), None
        ):
            predicate = f"may have found {format_name(marker)} absent or empty, since a job waited for it"
            self._add_finding(FindingKind.MARKER, group, predicate)
        facts = record.list_opaque_facts()
        opaque = [f"{name}: {cause}" for name, cause in facts if not unchecked.find_pattern(name)]
        cause = record.unobserved_cause or (opaque[0] if opaque and not record.list_files() else None)
        if cause and record.environment is None:
            is_refused = (
                rule and rule.requires_observation and not use.is_accepted_by(rule.reuse_environments)
            )
            self._add_finding(
                FindingKind.UNOBSERVED if is_refused else FindingKind.OPAQUE,
                group,
                f"include some that {use.worker} computed unobserved, with no `environment` ({cause})",
            )
        elif opaque:
            predicate = f"include some that were only partly observed, and cannot be reused ({opaque[0]})"
            self._add_finding(FindingKind.OPAQUE, group, predicate)

    def _compare_record(self, group: _Group, use: SoftwareUse, rule: ComparisonRule, record: Record) -> None:
        if rule.waives_own_files or use.is_accepted_by(rule.reuse_environments):
            record = select_facts(
                record,
                own_files=not rule.waives_own_files,
                environment=not use.is_accepted_by(rule.reuse_environments),
            )
        if new_names := {(group, name) for _, name in select_shared_facts(record)} - self._own_names:
            self._own_names |= new_names
            self.own_file_uses.append(use)
        # In a version of an earlier build, sites may differ in the own files that its digests omit.
        for scope in (group, ("", *group[1:])) if rule.requires_observation else (group,):
            if scope not in self._detectors:
                self._detectors[scope] = ConflictDetector(rule.unchecked_inputs, own_files_only=not scope[0])
            self._detectors[scope].add_record(record, use, is_reused=bool(use.reused_from))

    def _add_label(self, group: _Group, use: SoftwareUse, rule: ComparisonRule | None) -> None:
        """Labels are compared as the build that derived them did: their last digits identify the software."""
        predicate = "include some from before cluster version 5, which count as unobserved"
        self._add_finding(FindingKind.EARLIER_BUILD, group, predicate)
        if rule is None or use.reused_from or use.digest == UNRECORDED_ENVIRONMENT:
            return
        if use.digest.startswith(tuple(set(rule.reuse_environments) - {UNRECORDED_ENVIRONMENT})):
            return
        first = self._first_labels.setdefault(group, use)
        if use.digest == CHANGED_ENVIRONMENT:
            predicate = f"may come from different software: a data file changed while {use.worker} ran jobs"
            self._add_finding(FindingKind.CONFLICT, group, predicate)
        elif (
            rule.compares_labels
            and first.digest[-SOFTWARE_DIGEST_LENGTH:] != use.digest[-SOFTWARE_DIGEST_LENGTH:]
        ):
            kind, predicate = _describe_conflict(Conflict("environment_digest", first, use))
            self._add_finding(kind, group, predicate)


async def add_stored_uses(
    stores: StoreClient, comparison: SoftwareComparison, uses: Iterable[SoftwareUse], sites: Sequence[str]
) -> None:
    """Read each record from the client's site, or else from `sites`."""

    def add_uses(batch: list[SoftwareUse], contents: Iterable[bytes]) -> None:
        records = iter(contents)
        for use in batch:
            comparison.add_use(use, next(records) if use.record else None)

    new_uses = [use for use in uses if use.key not in comparison.keys]
    for batch in split_batches(new_uses, READ_BATCH_BYTES, lambda use: use.record.size if use.record else 0):
        contents = await stores.read_files([use.record for use in batch if use.record], sites)
        await asyncio.to_thread(add_uses, batch, contents)


class RunningComparison:
    """A store's comparison for the open campaign. It reads only new records, unless a use was revoked."""

    def __init__(self, stores: StoreClient) -> None:
        self._stores = stores
        self._lock = asyncio.Lock()
        self._previous: tuple[ComparisonQuery, SoftwareComparison] | None = None

    async def compare_uses(self, _caller: Identity, query: ComparisonQuery) -> ComparisonReply:
        async with self._lock:
            comparison = SoftwareComparison(query.rules)
            if self._previous:
                (previous, candidate), self._previous = (
                    self._previous,
                    None,
                )  # A cancelled thread may still use it.
                is_same_campaign = (previous.campaign, previous.rules) == (query.campaign, query.rules)
                if is_same_campaign and candidate.keys <= {use.key for use in query.uses}:
                    comparison = candidate
            try:
                await add_stored_uses(self._stores, comparison, query.uses, list(self._stores.cluster.sites))
            except ValueError as error:
                raise RpcError(ErrorCode.INVALID, str(error)) from error
            self._previous = query, comparison
            return ComparisonReply(comparison.list_findings(), list(comparison.own_file_uses))


def _describe_finding(group: _Group, predicate: str) -> str:
    site, stage, version = group
    owner = f"{site}'s" if site else "the sites'"
    return f"{owner} {stage} results of pipeline version {version!r} {predicate}"


def _describe_conflict(conflict: Conflict[SoftwareUse]) -> tuple[FindingKind, str]:
    sources = f"{_describe_use(conflict.first_source)} and {_describe_use(conflict.second_source)}"
    difference = f"{conflict.name} differs between {sources}"
    if conflict.is_warning:
        return FindingKind.VARIABLE, f"were computed with different variables: {difference}"
    return FindingKind.CONFLICT, f"come from different software: {difference}"


def _describe_use(use: SoftwareUse) -> str:
    origin = f", reused from {use.reused_from}" if use.reused_from else ""
    return f"worker {use.worker} (environment {use.digest[:12]}{origin})"
