"""The facts that the ledger holds."""

import enum
from typing import Annotated, Literal

from skyledger.plan.graph import BlockGraph
from skyledger.protocol.files import FileRef, Message, Seal
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.policy import PolicySpec
from skyledger.specs.reuse import Origin, ReuseSpec
from skyledger.specs.stored import AddedIn

MAX_CATALOG_SCHEMA_BYTES = 2 << 20
REQUIRED_SITE_COUNT = 2


class SuccessionKeys(Message, frozen=True):
    """The campaign file's keys that take effect only at submission. A repeated `submit` compares them."""

    keep_exclusions: bool | Literal["unchanged"] | None
    ignore_reruns_of: tuple[str, ...]


class CampaignSpec(Message, frozen=True):
    """The immutable part of a campaign."""

    name: str
    plan: FileRef
    graph: BlockGraph
    pipeline: PipelineSpec
    policy: PolicySpec
    shares: dict[str, float]
    submitted_by: str = ""
    reuse: Annotated[ReuseSpec | None, AddedIn(2)] = None
    # The id and detector columns, if configured or chosen among several. None for earlier builds.
    key_columns: Annotated[dict[str, str] | None, AddedIn(4)] = None
    succession_keys: Annotated[SuccessionKeys | None, AddedIn(4)] = None
    # The sites that must hold a file for R1, R6 and R10. 1 if the cluster had a lone site at submission.
    required_site_count: Annotated[int, AddedIn(5)] = REQUIRED_SITE_COUNT
    share: Annotated[float, AddedIn(5)] = 1.0  # The weight among open campaigns, until a `SetShare` (R26).

    def list_sources(self) -> list[str]:
        return [source.campaign for source in self.reuse.sources] if self.reuse else []

    def list_origins(self) -> list[Origin]:
        return list(self.reuse.origins) if self.reuse else []

    def list_ancestors(self) -> set[str]:
        """Unlike the sources, the origins include pruned campaigns."""
        return {*self.list_sources(), *(origin.campaign for origin in self.list_origins())}


class CatalogSchema(Message, frozen=True):
    schema_id: int  # See `skyledger.formats.catalog.Leaf`.
    columns: bytes  # In Arrow's IPC format. Only workers decode it.
    # `digest` covers the stored names, order, types and units.
    digest: bytes
    # Omits the order and the numeric types, which publication unifies. Empty if it may not: earlier builds
    # did not record which leaves have large integers.
    compatibility_digest: Annotated[bytes, AddedIn(4)] = b""
    large_integer_columns: Annotated[tuple[str, ...], AddedIn(4)] = ()  # Of the leaf that gave the schema.

    def is_compatible(self, other: "CatalogSchema") -> bool:
        """Return whether leaves of both schemas can share a release."""
        return self.digest == other.digest or b"" != self.compatibility_digest == other.compatibility_digest


class BlockRecord(Message, frozen=True):
    block: int
    owner: str
    epoch: int  # From 1.
    seal: Seal | None = None  # Set once the block is accepted. Only a cancellation clears it.
    holders: tuple[str, ...] = ()  # The sites that have stored the block's still needed files.
    # Its intermediates are no longer kept for the stage that repeats it. See `DropRepeatedPacks`.
    drops_repeated_packs: Annotated[bool, AddedIn(5)] = False

    @property
    def has_original_holder(self) -> bool:
        """False once `owner` was retired or rebuilt, which loses the unpublished outputs that only it kept.

        A rebuilt site that copies the block's other files is appended to `holders`.
        """
        return self.holders[:1] == (self.owner,)


class MoveReason(enum.StrEnum):
    FENCE = "fence"  # The owner was silent, or an operator fenced it.
    REBALANCE = "rebalance"  # The owner gave up blocks that had no done job.
    DRAIN = "drain"  # The owner gave up blocks with no done job, because an operator drained it.
    STALL = "stall"  # The owner had no workers, or too few stores, for a long time.
    LOSS = "loss"  # Every copy of an unaccepted pack was lost.
    SCHEMA = "schema"  # The blocks were started with a catalog schema that has been superseded.


class OwnershipEvent(Message, frozen=True):
    """One committed reassignment."""

    time: float
    reason: MoveReason
    previous_owner: str
    blocks: list[BlockRecord]  # With their new owners and epochs.
    action_count: Annotated[int | None, AddedIn(4)] = None  # The campaign's actions that precede it.


class Release(Message, frozen=True):
    root_digest: bytes
    documents: dict[str, FileRef]  # The catalog's metadata files, by path in an export.
    version: Annotated[int, AddedIn(2)] = 1  # The version of the release format.
