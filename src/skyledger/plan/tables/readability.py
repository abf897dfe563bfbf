"""Evaluates `exposures.readable_at` on a column of the exposure table."""

import re
from collections.abc import Iterable, Mapping
from dataclasses import replace
from functools import cache, partial
from typing import Any

from skyledger.config.campaign import ReadabilityRule
from skyledger.tables.columns import Column, Table


def parse_site_sets(
    table: Table, column: Column, rule: ReadabilityRule, shares: Mapping[str, float]
) -> list[tuple[str, ...]]:
    """Return the sorted sites that can read each row's raw image."""
    find_sites = partial(_match_rule, rule) if rule.values or rule.prefixes else _split_site_names
    resolve_sites = cache(partial(_resolve_sites, shares))

    def parse_value(value: Any) -> tuple[str, ...]:
        return resolve_sites(value if isinstance(value, tuple) else find_sites(str(value)))

    # Matched before nulls are, since "NA" may be a region.
    exact_sites = rule.values if rule.values or rule.prefixes else {site: (site,) for site in shares}
    values = [
        exact_sites.get(value.strip(), value) if isinstance(value, str) else value for value in column.values
    ]
    return table.parse_column(
        replace(column, data=values), parse_value, rule.default and resolve_sites(rule.default)
    )


def _match_rule(rule: ReadabilityRule, text: str) -> tuple[str, ...]:
    if text in rule.values:
        return rule.values[text]
    if prefixes := [prefix for prefix in rule.prefixes if text.startswith(prefix)]:
        return rule.prefixes[max(prefixes, key=len)]
    if rule.default is None:
        raise ValueError(
            "matches no rule; add it to exposures.readable_at.values or .prefixes, or set .default"
        )
    return rule.default


def _split_site_names(text: str) -> tuple[str, ...]:
    return tuple(re.findall(r"[\w.-]+", text))


def _resolve_sites(shares: Mapping[str, float], names: Iterable[str]) -> tuple[str, ...]:
    sites_by_name = {site.lower(): site for site in shares}
    for name in names:
        if name.lower() not in sites_by_name:
            raise ValueError(
                f"names the site {name!r}, which is not in [shares]; "
                "use exposures.readable_at.values to map other values to sites"
            )
    sites = {sites_by_name[name.lower()] for name in names}
    if not any(shares[site] for site in sites):
        raise ValueError("is not readable at any site with a positive share")
    return tuple(sorted(sites))
