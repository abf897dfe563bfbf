"""What `submit` refuses or points out about a successor's reuse (R18.2)."""

import json
from collections.abc import Iterator, Mapping, Sequence

from skyledger.client.succession import Ancestor, Ancestry
from skyledger.protocol.operator import CampaignRecords
from skyledger.specs.pipeline import UNOBSERVED_ENVIRONMENT, PipelineSpec
from skyledger.specs.reuse import (
    Origin,
    ReuseSource,
    ReuseSpec,
    StageName,
    has_same_code,
)
from skyledger.system.errors import InputError


def check_reuse_declared(ancestry: Ancestry, reuse: ReuseSpec, pipeline: PipelineSpec) -> None:
    """Raise `InputError` if only the operator can tell whether a stage's earlier results are valid."""
    problems = []
    for stage in pipeline.stages:
        if pipeline.get_stage(stage).repeats or pipeline.get_stage(stage).gathers:
            continue  # It has no table of its own, and follows the stage that it names.
        key = pipeline.format_stage_key(stage)
        if origins := list(_list_undecided_origins(ancestry, reuse, pipeline, stage)):
            versions = sorted({origin.pipeline.version for origin in origins})
            cause = f"version = {json.dumps(pipeline.version)} is its only known change"
            accepted = json.dumps([*reuse.reuse_versions.get(stage, ()), *versions])
            problems.append(
                f"{key}: {cause}. If its earlier results are still valid, set reuse_versions = "
                f'{accepted} in [{key}]; otherwise add [[rerun]] with stage = "{stage}" and '
                f"version = {json.dumps(versions)}"
            )
    if problems:
        raise InputError("\n".join(problems))


def check_update_reuse(
    records: CampaignRecords, update: PipelineSpec, reuse_versions: Mapping[StageName, Sequence[str]]
) -> None:
    """Raise `InputError` if `update` would reuse results that need a waiver which `reuse_versions` lacks."""
    spec = records.spec
    if (reuse := spec.reuse) is None:
        return
    # A second instance adopts what the first has reused, even after that one is accepted.
    unaccepted = {spec.graph.get_stage(item.block) for item in records.blocks if not item.seal}
    for stage in sorted({name for item in unaccepted for name in (item.name, item.repeats) if name}):
        key = update.format_stage_key(update.get_stage(stage).repeats or stage)
        for campaign, version in reuse.list_reusable_versions(update, stage):
            if version in reuse.reuse_versions.get(stage, ()) and version not in reuse_versions.get(
                stage, ()
            ):
                raise InputError(
                    f"{key}: reuse_versions had {json.dumps(version)} at "
                    "submission, and cannot change, so the update would reuse the results of "
                    f"{campaign}, version {version}. "
                    "If they are valid, list that version in reuse_versions; otherwise submit the file under "
                    "a new name with --supersede"
                )


def _list_undecided_origins(
    ancestry: Ancestry, reuse: ReuseSpec, pipeline: PipelineSpec, stage: StageName
) -> Iterator[Origin]:
    for ancestor, source in zip(ancestry.sources, reuse.sources, strict=True):
        # If the source's whole first stage runs again, its later jobs of another version just run too.
        first = pipeline.stage_table[0].name
        has_inputs = not pipeline.is_shorthand or any(
            (origin.campaign, origin.pipeline.version, first) not in ancestry.changed_files
            or first in origin.waived_stages
            for origin in _list_candidates(ancestor, source, reuse, pipeline, first)
        )
        for origin in _list_candidates(ancestor, source, reuse, pipeline, stage) if has_inputs else ():
            version = origin.pipeline.version
            is_decided = version in (pipeline.version, *reuse.reuse_versions.get(stage, ()))
            if not (is_decided or (origin.campaign, version, stage) in ancestry.changed_files):
                yield origin


def _list_candidates(
    ancestor: Ancestor,
    source: ReuseSource,
    reuse: ReuseSpec,
    pipeline: PipelineSpec,
    stage: StageName,
    *,
    is_running: bool = False,
) -> list[Origin]:
    """Return the origins of a source's results that differ at most in version, and are not all rejected.

    With `is_running`, include the results that the source may still accept.
    """
    accepted: set[tuple[str, str]] = set()
    for running in ancestor.records.list_pipelines() if is_running else ():
        accepted.add((ancestor.name, running.version))
        if (inherited := ancestor.records.spec.reuse) and stage in running.stages:
            accepted.update(inherited.list_reusable_versions(running, stage))
    for block, record in enumerate(ancestor.records.blocks):
        if record.seal and ancestor.records.spec.graph.get_stage_name(block) == stage:
            accepted |= ancestor.list_origins(record.seal)
    rules = [rule for rule in source.list_rules(pipeline, stage) if not (rule.selects_images or rule.sites)]
    return [
        origin
        for origin in reuse.origins
        if (origin.campaign, origin.pipeline.version) in accepted
        and reuse.list_differences(pipeline, origin, stage) in ([], ["version"])
        and not any(rule.matches_origin(origin.campaign, "", origin.pipeline.version) for rule in rules)
    ]


def find_reuse_warnings(ancestry: Ancestry, reuse: ReuseSpec, pipeline: PipelineSpec) -> Iterator[str]:
    for ancestor, source in zip(ancestry.sources, reuse.sources, strict=True):
        for stage, spec in pipeline.stages.items():
            is_running = ancestor is ancestry.superseded
            for origin in _list_candidates(ancestor, source, reuse, pipeline, stage, is_running=is_running):
                version = origin.pipeline.version
                subject = f"the {stage} results of {origin.campaign}, version {version},"
                if pipeline.has_records > origin.pipeline.has_records and not spec.reuse_environments:
                    yield (
                        f"{subject} run again if they are from before cluster version 5; "
                        f'reuse_environments = ["{UNOBSERVED_ENVIRONMENT}"] accepts them'
                    )
                elif version in reuse.reuse_versions.get(stage, ()):
                    if name := ancestry.changed_files.get((origin.campaign, version, stage)):
                        yield f"{subject} are reused although {name} differs, because of reuse_versions"
                    elif not has_same_code(pipeline, origin.pipeline, stage):
                        yield f"{subject} are reused although the code differs, because of reuse_versions"
