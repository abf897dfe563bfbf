"""How results name the records of what their attempts read, and the calls that compare those (R18)."""

import enum
import hashlib
import re
from collections.abc import Iterator, Sequence

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.net.validation import REHEARSAL_ID_PREFIX
from skyledger.protocol.files import FileRef, Message
from skyledger.specs.pipeline import SYNTHETIC_MODULE, UNOBSERVED_ENVIRONMENT, PipelineSpec
from skyledger.specs.reuse import Origin, ReuseSpec, StageName

# The `environment_digest` of the synthetic pipeline's results, which have no record.
SYNTHETIC_DIGEST = hashlib.sha256(SYNTHETIC_MODULE.encode()).hexdigest()
MAX_CHECKED_RECORDS = 256  # In one `RecordCheck`.
REUSE_QUERY_TIMEOUT_S = 120.0  # For workers to hash their files before a dry run.
_REHEARSAL_PREFIXES = re.compile(rf"\A(?:{REHEARSAL_ID_PREFIX}\w+-)+")  # The original cluster's id follows.

DigestKey = tuple[str, str, str]
UseKey = tuple[str, str, str, str, str]


def derive_record_key(cluster_id: str | None) -> bytes:
    """Return the key of the hashes that conceal secrets in records. No release contains the random id.

    A rehearsal has the key of the cluster whose records it has restored.
    """
    assert cluster_id is not None, "a process learns the id from its registry leader's first reply"
    return f"skyledger variables {_REHEARSAL_PREFIXES.sub('', cluster_id)}".encode()


class SoftwareUse(Message, frozen=True):
    """Results of one site, stage and pipeline version that have one `environment_digest`."""

    site: str  # The owner of their block. Another site may have computed a reused result.
    stage: str
    reused_from: str | None
    version: str
    digest: str  # `UNRECORDED_ENVIRONMENT` stands for a null.
    record: FileRef | None  # None for the synthetic pipeline, and for rows before version 5.
    worker: str  # One of those that computed the results.

    @property
    def key(self) -> UseKey:
        return self.site, self.stage, self.reused_from or "", self.version, self.digest

    @property
    def digest_key(self) -> DigestKey:
        """Identifies a source's results to a successor, whichever site has them."""
        return self.reused_from or "", self.version, self.digest

    @property
    def is_label(self) -> bool:
        """Whether an earlier build derived `digest` without observing the attempts."""
        return self.record is None and self.digest != SYNTHETIC_DIGEST

    def is_accepted_by(self, reuse_environments: tuple[str, ...]) -> bool:
        return self.digest.startswith(reuse_environments) or (
            self.is_label and UNOBSERVED_ENVIRONMENT in reuse_environments
        )


class RecordDetail(enum.IntEnum):
    """How much of an attempt's record a worker reports. A site that has too many records asks for less."""

    FULL = 0
    SUMMARY = 1  # Only the software, which jobs share.
    NONE = 2


class ComparisonRule(Message, frozen=True):
    """How a release compares the uses with this `stage`, `reused_from` and `version`."""

    stage: str
    reused_from: str | None
    version: str
    campaign_version: str  # The uses of one site, stage and `campaign_version` must agree.
    unchecked_inputs: tuple[str, ...]
    reuse_environments: tuple[str, ...]
    waives_own_files: bool  # By `reuse_versions`.
    requires_observation: bool  # False for a pipeline version that an earlier build submitted.
    compares_labels: bool  # Its digests without a record end with digits that identify the software.


def list_comparison_rules(pipelines: Sequence[PipelineSpec], reuse: ReuseSpec | None) -> list[ComparisonRule]:
    """`pipelines` are the campaign's versions. The last one's `unchecked_inputs` apply to all results."""
    rules = []
    for name in pipelines[0].stages:
        stages = [pipeline.stages[name] for pipeline in pipelines]
        accepted = tuple(prefix for stage in stages for prefix in stage.reuse_environments)
        for pipeline, origin in _pair_origins(pipelines, reuse, name):
            unchecked = {*pipeline.stages[name].unchecked_inputs, *stages[-1].unchecked_inputs}
            rules.append(
                ComparisonRule(
                    name,
                    origin.campaign if origin else None,
                    (origin.pipeline if origin else pipeline).version,
                    pipeline.version,
                    tuple(sorted(unchecked)),
                    accepted,
                    waives_own_files=origin is not None and name in origin.waived_stages,
                    requires_observation=pipeline.has_records,
                    compares_labels=pipeline.code_digest_version == 4,
                )
            )
    return rules


def _pair_origins(
    pipelines: Sequence[PipelineSpec], reuse: ReuseSpec | None, stage: StageName
) -> Iterator[tuple[PipelineSpec, Origin | None]]:
    yield from ((pipeline, None) for pipeline in pipelines)
    for origin in reuse.origins if reuse else ():
        matches = [item for item in pipelines if reuse and not reuse.list_differences(item, origin, stage)]
        # An update may bring other software, and a reused row does not say which version it matched.
        # A release must still not mix software under the version that the row names.
        matches = [item for item in matches if item.version == origin.pipeline.version] or matches
        if len(matches) == 1:
            yield matches[0], origin


class FindingKind(enum.IntEnum):
    CONFLICT = 0  # Refuses the release, unless the operator allows mixed software.
    UNOBSERVED = 1  # Refuses the release, unless the operator allows unobserved results.
    VARIABLE = 2
    OPAQUE = 3
    EARLIER_BUILD = 4
    MARKER = 5  # Only the release warns, because the campaign needs no action.


class Finding(Message, frozen=True):
    kind: FindingKind
    site: str  # Empty for a difference between sites.
    text: str


class Waivers(Message, frozen=True):
    """The findings that an operator accepts for a release, which records them."""

    allows_mixed_software: bool = False
    allows_unobserved: bool = False
    allows_lost_rows: bool = False  # Includes the next.
    allows_unconfirmed_rows: bool = False
    allows_border_conflicts: bool = False


NO_WAIVERS = Waivers()


class ComparisonQuery(Message, frozen=True):
    campaign: str
    rules: list[ComparisonRule]
    uses: list[SoftwareUse]


class ComparisonReply(Message, frozen=True):
    findings: list[Finding]
    own_file_uses: list[
        SoftwareUse
    ]  # Those that were their site's first to name one of the pipeline's files.


class CheckedRecord(Message, frozen=True):
    """At least one of the flags is set."""

    file: FileRef
    checks_own_files: bool
    checks_environment: bool  # All other facts.


class RecordCheck(Message, frozen=True):
    """Asks a worker whether the facts of records still hold. It needs no campaign."""

    check_id: int
    pipeline: PipelineSpec  # Without `parameters` and `submitted_files`.
    stage: str
    records: list[CheckedRecord]


class RecordCheckState(Message, frozen=True):
    check_id: int
    # Set at the end. For each record, its first fact that does not hold, or "".
    stale_facts: tuple[str, ...] | None = None


class ReuseQuery(Message, frozen=True):
    """Asks which of its sources' results a campaign may reuse at a site."""

    pipeline: PipelineSpec
    reuse: ReuseSpec
    stage: StageName
    uses: list[SoftwareUse]  # Each has `reused_from`.


MIXTURE_REMEDY = (
    "if the difference cannot affect results, publish with --allow-mixed-software, and list the name in "
    "unchecked_inputs next time; otherwise correct or stop the outdated workers, and run `skyledger submit "
    "--supersede` with a successor that has reuse_from, which runs only the affected jobs again"
)
OBSERVATION_REMEDY = (
    "state their software with the key `environment`, in a successor or a `pipeline update`; to release the "
    "existing results without a check, publish with --allow-unobserved"
)

COMPARE_SOFTWARE = Method(
    "software.compare", ComparisonQuery, ComparisonReply, (Role.REGISTRY,), is_cancellable=True
)
# For each use: what prevents its reuse, "" if nothing does, or None if the site's workers have not answered.
FIND_REUSE_OBSTACLES = Method(
    "software.find_reuse_obstacles",
    ReuseQuery,
    list[str | None],
    (Role.OPERATOR,),
    (Role.OPERATOR,),
    is_cancellable=True,
)
