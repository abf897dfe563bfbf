"""P1, P3 and R5 for catalog schemas, checked against an independent record of each block's first schema."""

import pyarrow as pa

from skyledger.protocol.control import UpdatePipeline
from skyledger.protocol.ledger import Reassign
from skyledger.protocol.records import CatalogSchema
from skyledger.protocol.work import Completion, CompletionResult
from tests.simulation.invariants.ledger import CampaignFacts
from tests.simulation.invariants.violations import check_rule


def _describe_columns(schema: CatalogSchema) -> dict[str, object]:
    """Neither the order nor a numeric type justifies a revocation. The simulation has no large integers."""
    return {
        field.name: "number"
        if pa.types.is_integer(field.type) or pa.types.is_floating(field.type)
        else field.type
        for field in pa.ipc.read_schema(pa.py_buffer(schema.columns))
    }


class SchemaChecker:
    def __init__(self) -> None:
        # Both are keyed by campaign, block and epoch.
        self._first_schemas: dict[tuple[str, int, int], CatalogSchema] = {}
        self._conflicts: set[tuple[str, int, int]] = set()

    def check_verdict(self, view: CampaignFacts, completion: Completion, verdict: CompletionResult) -> None:
        """An owner refuses exactly the completions of unaccepted blocks that have an unexpected schema."""
        key = (completion.campaign, completion.block, completion.epoch)
        if completion.candidate_schema and not view.catalog_schema:
            self._first_schemas.setdefault(key, completion.candidate_schema)
        expected = view.catalog_schema or self._first_schemas.get(key)
        other_ids = set(completion.catalog_schema_ids) - {expected and expected.schema_id}
        if other_ids and not view.get_manifest(completion.block):
            self._conflicts.add(key)
            check_rule("R5", verdict.is_revoked, "%s has leaves with the schema ids %s", key, other_ids)
            check_rule(
                "P3", verdict.expected_schema == expected, "%s got %s; expected %s", key, verdict, expected
            )
        else:
            check_rule("P3", not verdict.is_revoked, "the expected schema was refused for %s", key)

    def check_revocation(self, view: CampaignFacts, command: Reassign) -> None:
        has_update = any(isinstance(record.action, UpdatePipeline) for record in view.actions)
        for move in command.moves:
            key = (command.campaign, move.block, move.expected_epoch)
            first, final = self._first_schemas.get(key), view.catalog_schema
            is_superseded = bool(first and final and _describe_columns(first) != _describe_columns(final))
            is_outdated = has_update and key in self._conflicts
            check_rule("P1", is_superseded or is_outdated, "%s was revoked without a schema conflict", key)
