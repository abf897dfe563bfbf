"""Derives records with fewer facts."""

from skyledger.software.records import Record, is_own_name


def select_facts(record: Record, *, own_files: bool, environment: bool) -> Record:
    """Keep the facts about the pipeline's own files, the others, or both. An operator can waive either."""
    return Record(
        {
            key: value
            for key, value in record.facts.items()
            if (own_files if is_own_name(key[1]) else environment)
        }
    )
