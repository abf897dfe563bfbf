"""Which rows of a source's manifest may be reused, if their packs are present (R17, R18)."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from skyledger.formats.columns import convert_to_numpy, decode_strings, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE, Digests, compute_input_digests, hash_input_keys
from skyledger.formats.reused_rows import SourceRows, decode_origins, factorize_versions
from skyledger.formats.software import factorize_uses
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.plan.expansion import PlanExpander, ShardInputs
from skyledger.plan.matching import JobPairs, PlanMatcher, encode_image_keys, select_exposure_jobs
from skyledger.protocol.reuse import MatchRequest
from skyledger.protocol.software import SoftwareUse
from skyledger.specs.reuse import RerunRule

DigestTables = Mapping[int, pa.Table]  # By image block: the `NAME_sha256` columns of the patch inputs.


class PatchFingerprints(NamedTuple):
    """For each patch job of a shard, two digests over the images that are not excluded."""

    keys: Digests  # The digest of the images' keys in the source's plan.
    contents: Digests  # The manifest's `input_digest`.


def select_candidate_rows(source: SourceRows, versions: Collection[tuple[str, str]]) -> BoolArray:
    """Return which jobs succeeded under one of `versions`."""
    pairs, codes = factorize_versions(source.table)
    is_allowed = np.array([(campaign or source.campaign, version) in versions for campaign, version in pairs])
    return np.asarray(is_allowed[codes] & get_null_mask(source.table["exclusion_reason"]))


def group_by_use(
    source: SourceRows, pairs: JobPairs, site: str, stage: str
) -> tuple[list[SoftwareUse], IntArray]:
    """Return the uses that `pairs` would have in a successor's block at `site`, and each pair's index."""
    uses, indexes = factorize_uses(source.table, source.records, site, stage)
    present, inverse = np.unique(indexes[pairs.other_jobs], return_inverse=True)
    selected = (uses[index] for index in present.tolist())
    return [replace(use, reused_from=use.reused_from or source.campaign) for use in selected], inverse


def select_confirmed_pairs(source: SourceRows, pairs: JobPairs, request: MatchRequest) -> JobPairs:
    """R18: return the pairs whose software is known to be current, or is accepted by the operator."""
    uses, indexes = group_by_use(source, pairs, "", "")
    confirmed = set(request.confirmed_records)
    is_valid = [
        use.digest_key in confirmed
        if use.record
        else not use.is_label or use.is_accepted_by(request.environments)
        for use in uses
    ]
    return pairs.select_pairs(np.array(is_valid, np.bool_)[indexes])


def apply_rerun_rules(
    expander: PlanExpander, block: int, source: SourceRows, pairs: JobPairs, rules: Sequence[RerunRule]
) -> JobPairs:
    for rule in rules:
        is_match = np.ones(len(pairs.jobs), np.bool_)
        for column, values in (("site", rule.sites), ("pipeline_version", rule.versions)):
            if values:
                strings, codes = decode_strings(source.table[column])
                is_match &= np.isin(strings, values)[codes[pairs.other_jobs]]
        if rule.campaigns:
            campaigns, codes = decode_origins(source.table)
            is_match &= np.isin([*campaigns, source.campaign], rule.campaigns)[codes[pairs.other_jobs]]
        if rule.exposures:
            is_match &= select_exposure_jobs(expander, block, rule.exposures)[pairs.jobs]
        pairs = pairs.select_pairs(~is_match)
    return pairs


def fingerprint_current_inputs(matcher: PlanMatcher, shard: int, tables: DigestTables) -> PatchFingerprints:
    inputs = matcher.expander.expand_shard(shard)
    is_excluded = _find_excluded_images(inputs, tables)
    digests = {
        name: np.empty(len(inputs.job), DIGEST_DTYPE)
        for name in matcher.expander.plan.pipeline.catalog_stage.inputs
    }
    for block, table in tables.items():
        rows = np.flatnonzero(inputs.block == block)
        for name, column in digests.items():
            column[rows] = convert_to_numpy(table[f"{name}_sha256"], DIGEST_DTYPE)[inputs.job[rows]]
    return PatchFingerprints(
        hash_input_keys(inputs, matcher.map_inputs(inputs.exposure_index, inputs.detector), is_excluded),
        compute_input_digests(digests, is_excluded, inputs.offsets, inputs.images)[1],
    )


def fingerprint_source_inputs(
    expander: PlanExpander, shard: int, source: SourceRows, tables: DigestTables
) -> PatchFingerprints:
    """`tables` must have the input blocks that have an excluded job."""
    inputs = expander.expand_shard(shard)
    keys = encode_image_keys(inputs.exposure_index, inputs.detector)
    return PatchFingerprints(
        hash_input_keys(inputs, keys, _find_excluded_images(inputs, tables)),
        convert_to_numpy(source.table["input_digest"], DIGEST_DTYPE),
    )


def _find_excluded_images(inputs: ShardInputs, tables: DigestTables) -> BoolArray:
    is_excluded = np.zeros(len(inputs.job), np.bool_)
    for block, table in tables.items():
        rows = np.flatnonzero(inputs.block == block)
        is_excluded[rows] = get_null_mask(table[0])[inputs.job[rows]]
    return is_excluded
