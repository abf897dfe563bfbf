"""Derives records with fewer facts."""

from skyledger.software.context import OWN_LABELS
from skyledger.software.records import ENVIRONMENT_KEY, UNOBSERVED_KEY, Record, build_overflow_record


def select_facts(record: Record, *, own_files: bool, environment: bool) -> Record:
    """Keep the facts about the pipeline's own files, the others, or both. An operator can waive either."""
    return Record(
        {
            key: value
            for key, value in record.facts.items()
            if (own_files if key[1].startswith(OWN_LABELS) else environment)
        }
    )


def summarize_record(record: Record, cause: str) -> Record:
    """Keep the contents of the software, which jobs share, so that a release can still compare it."""
    software = {name for aspect, name in record.facts if aspect == "role"}
    facts = {
        (aspect, name): value
        for (aspect, name), value in record.facts.items()
        if (aspect, name) in (ENVIRONMENT_KEY, UNOBSERVED_KEY)
        or (aspect in ("role", "content") and (name in software or name.startswith("{prefix}")))
    }
    return Record({**facts, **build_overflow_record(cause).facts})
