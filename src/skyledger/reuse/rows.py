"""Which rows of a source's manifest may be reused, if their packs are present (R17, R18)."""

from collections.abc import Collection, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from skyledger.formats.columns import convert_to_numpy, decode_strings, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE, Digests, hash_input_keys
from skyledger.formats.input_digests import hash_block_inputs
from skyledger.formats.manifest import OutputLocations
from skyledger.formats.reused_rows import SourceRows, decode_origins, factorize_versions
from skyledger.formats.software import factorize_uses
from skyledger.plan.arrays import BoolArray, IntArray, sort_unique
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.job_inputs import JobInputs
from skyledger.plan.matching import JobPairs, PlanMatcher, select_exposure_jobs
from skyledger.protocol.reuse import MatchRequest
from skyledger.protocol.software import SoftwareUse
from skyledger.specs.reuse import RerunRule

InputLocations = Mapping[int, OutputLocations]  # By input block.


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
        if rule.selects_images:
            is_match &= select_exposure_jobs(expander, block, rule.exposures, rule.bands)[pairs.jobs]
        pairs = pairs.select_pairs(~is_match)
    return pairs


def select_equal_outputs(source: SourceRows, pairs: JobPairs, first: OutputLocations) -> JobPairs:
    """Return the pairs of a second instance whose earlier outputs are those of its `first` block."""
    is_equal = ~first.is_excluded[pairs.jobs]
    for name, columns in first.outputs.items():
        digests = convert_to_numpy(source.table[f"{name}_sha256"], DIGEST_DTYPE)
        is_equal &= digests[pairs.other_jobs] == columns.sha256[pairs.jobs]
    return pairs.select_pairs(is_equal)


def fingerprint_current_inputs(matcher: PlanMatcher, block: int, locations: InputLocations) -> list[Digests]:
    """Return each job's `input_digest`, and then for each source a digest of its inputs' keys.

    The keys are those of the source campaign's plan. Excluded inputs count in neither.
    """
    expander = matcher.expander
    columns = [hash_block_inputs(expander, block, lambda source_block, _: locations[source_block])[1]]
    for source in expander.plan.graph.get_stage(block).sources:
        inputs = expander.expand_inputs(block, source)
        columns.append(
            hash_input_keys(inputs, matcher.map_inputs(inputs.keys), _find_excluded(inputs, locations))
        )
    return columns


def fingerprint_source_inputs(
    expander: PlanExpander, block: int, source: SourceRows, locations: InputLocations
) -> list[Digests]:
    """`locations` must have the input blocks that have an excluded job."""
    columns = [convert_to_numpy(source.table["input_digest"], DIGEST_DTYPE)]
    for name in expander.plan.graph.get_stage(block).sources:
        inputs = expander.expand_inputs(block, name)
        columns.append(hash_input_keys(inputs, inputs.keys.encode_keys(), _find_excluded(inputs, locations)))
    return columns


def list_read_blocks(expander: PlanExpander, block: int) -> list[int]:
    """Return those of the block's input blocks that one of its jobs reads."""
    sources = expander.plan.graph.get_stage(block).sources
    return [
        item for name in sources for item in sort_unique(expander.expand_inputs(block, name).block).tolist()
    ]


def _find_excluded(inputs: JobInputs, locations: InputLocations) -> BoolArray:
    is_excluded = np.zeros(len(inputs.job), np.bool_)
    for block, rows in inputs.group_by_block():
        if block in locations:
            is_excluded[rows] = locations[block].is_excluded[inputs.job[rows]]
    return is_excluded
