"""The catalog schemas of the patch blocks that a site started before the ledger had fixed one.

Each block takes the schema of its first leaf, which needs no other site. Only a sealed block's schema is
proposed to the ledger, so an atypical first leaf fails the jobs of its own block and fixes nothing.
"""

import msgspec
from pyroaring import BitMap

from skyledger.protocol.records import CatalogSchema
from skyledger.protocol.work import Completion, CompletionResult, CompletionStatus
from skyledger.specs.stored import StoredArray


class BlockSchema(StoredArray):
    schema_id: int
    refused_jobs: BitMap = msgspec.field(default_factory=BitMap)  # Reported with another schema.
    is_outdated: bool = False  # The pipeline was updated while one of those jobs had failed.


class ProvisionalSchemas(StoredArray):
    blocks: dict[int, BlockSchema] = {}
    schemas: dict[int, CatalogSchema] = {}  # By id, because many blocks share one large schema.

    def get_digest(self, block: int, final_schema: CatalogSchema | None = None) -> bytes | None:
        """Return the digest of `final_schema` if the block's own is compatible with it."""
        if (schema := self.get_schema(block)) is None:
            return None
        return final_schema.digest if final_schema and schema.is_compatible(final_schema) else schema.digest

    def get_schema(self, block: int) -> CatalogSchema | None:
        return self.schemas[self.blocks[block].schema_id] if block in self.blocks else None

    def list_stale_blocks(self, final_schema: CatalogSchema | None) -> list[int]:
        """Return the blocks that must be redone under a new epoch."""
        return [
            block
            for block, item in self.blocks.items()
            if (
                self.get_digest(block, final_schema) != final_schema.digest
                if final_schema
                else item.is_outdated
            )
        ]

    def admit_completion(
        self, completion: Completion, final_schema: CatalogSchema | None
    ) -> CompletionResult | None:
        """Return a refusal unless every leaf has the ledger's schema or, before there is one, the block's."""
        if not completion.catalog_schema_ids:
            return None
        block = completion.block
        expected = final_schema or self.get_schema(block)
        if expected is None and (expected := completion.candidate_schema):
            self.blocks[block] = BlockSchema(expected.schema_id)
            self.schemas.setdefault(expected.schema_id, expected)
        if expected and completion.catalog_schema_ids == (expected.schema_id,):
            return None
        if block in self.blocks:
            self.blocks[block].refused_jobs |= BitMap.deserialize(completion.jobs)
        return CompletionResult(
            CompletionStatus.SCHEMA_CONFLICT,
            expected_schema=expected,
            is_schema_final=final_schema is not None,
        )

    def record_pipeline_update(self, block: int, failed_jobs: BitMap) -> None:
        """If a refused leaf could not be converted, the done jobs may be those with the wrong schema."""
        if (item := self.blocks.get(block)) and item.refused_jobs.intersect(failed_jobs):
            item.is_outdated = True

    def remove_block(self, block: int) -> None:
        item = self.blocks.pop(block, None)
        if item and all(other.schema_id != item.schema_id for other in self.blocks.values()):
            del self.schemas[item.schema_id]
