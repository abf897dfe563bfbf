"""What `submit` refuses or points out about a successor's reuse (R18.2)."""

import json
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from skyledger.client.succession import Ancestor, Ancestry
from skyledger.pipeline.command_files import names_whole_directory
from skyledger.protocol.operator import CampaignRecords
from skyledger.specs.pipeline import UNRECORDED_ENVIRONMENT, PipelineSpec
from skyledger.specs.reuse import (
    STAGE_NAMES,
    Origin,
    RerunRule,
    ReuseSource,
    ReuseSpec,
    StageName,
    has_same_code,
)
from skyledger.system.errors import InputError

_WHOLE_DIRECTORY_CAUSE = "its command gets the whole {pipeline} directory, which no digest covers"


def check_reuse_declared(ancestry: Ancestry, reuse: ReuseSpec, pipeline: PipelineSpec) -> None:
    """Raise `InputError` if only the operator can tell whether a stage's earlier results are valid."""
    problems = []
    for stage in STAGE_NAMES:
        if origins := list(_list_undecided_origins(ancestry, reuse, pipeline, stage)):
            versions = sorted({origin.pipeline.version for origin in origins})
            cause = (
                _WHOLE_DIRECTORY_CAUSE
                if pipeline.version in versions
                else f"version = {json.dumps(pipeline.version)} is its only known change"
            )
            accepted = json.dumps([*reuse.reuse_versions.get(stage, ()), *versions])
            problems.append(
                f"pipeline.{stage}: {cause}. If its earlier results are still valid, set reuse_versions = "
                f'{accepted} in [pipeline.{stage}]; otherwise add [[rerun]] with stage = "{stage}" and '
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
    for stage in sorted({spec.graph.get_stage_name(item.block) for item in records.blocks if not item.seal}):
        if stage == "image":
            _check_unchecked_inputs(reuse, spec.pipeline, update)
        reviewed = reuse.list_reusable_versions(spec.pipeline, stage)
        for campaign, version in reuse.list_reusable_versions(update, stage):
            if version in reuse_versions.get(stage, ()):
                continue
            if version in reuse.reuse_versions.get(stage, ()):
                cause = f"reuse_versions had {json.dumps(version)} at submission, and cannot change"
            elif (campaign, version) not in reviewed and names_whole_directory(update.stages[stage]):
                cause = _WHOLE_DIRECTORY_CAUSE
            else:
                continue
            raise InputError(
                f"pipeline.{stage}: {cause}, so the update would reuse the results of {campaign}, version "
                f"{version}. If they are valid, list that version in reuse_versions; otherwise submit "
                "the file under a new name with --supersede"
            )


def _check_unchecked_inputs(reuse: ReuseSpec, submitted: PipelineSpec, update: PipelineSpec) -> None:
    """Only `submit` adds the rerun rule for undeclared path columns, so an update cannot imply it."""
    is_rerun = all(RerunRule("image") in source.rerun for source in reuse.sources)
    if is_rerun or not reuse.list_reusable_versions(update, "image"):
        return
    for item in submitted.image.unchecked_inputs:
        if item not in update.image.unchecked_inputs and not item.startswith("env."):
            raise InputError(
                f"pipeline.image: unchecked_inputs had {json.dumps(item)} at submission, so the update would "
                "reuse results without comparing those files. If they are unchanged, keep the entry; "
                "otherwise submit the file under a new name with --supersede"
            )


def lacks_environment(pipeline: PipelineSpec, origin: Origin, stage: StageName) -> bool:
    """Whether `origin` predates environment digests, and `pipeline` does not accept that."""
    is_earlier = origin.pipeline.code_digest_version < 3 <= pipeline.code_digest_version
    return is_earlier and UNRECORDED_ENVIRONMENT not in pipeline.stages[stage].reuse_environments


def _has_unverified_declaration(pipeline: PipelineSpec, origin: Origin, stage: StageName) -> bool:
    is_declared = origin.pipeline.code_digest_version == 3 and bool(origin.pipeline.stages[stage].environment)
    return is_declared and not pipeline.stages[stage].reuse_environments


def _list_undecided_origins(
    ancestry: Ancestry, reuse: ReuseSpec, pipeline: PipelineSpec, stage: StageName
) -> Iterator[Origin]:
    for ancestor, source in zip(ancestry.sources, reuse.sources, strict=True):
        # If all the source's images run again, its patch jobs of another version just run too.
        has_images = bool(_list_candidates(ancestor, source, reuse, pipeline, "image"))
        accepted_origins = _list_candidates(ancestor, source, reuse, pipeline, stage)
        # `--supersede` gets more of the open campaign's blocks accepted after this check.
        is_running = ancestor is ancestry.superseded
        for origin in _list_candidates(ancestor, source, reuse, pipeline, stage, is_running=is_running):
            version = origin.pipeline.version
            is_open = (
                names_whole_directory(pipeline.stages[stage])
                if version == pipeline.version
                else has_images and origin in accepted_origins
            )
            if is_open and version not in reuse.reuse_versions.get(stage, ()):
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
        if inherited := ancestor.records.spec.reuse:
            accepted.update(inherited.list_reusable_versions(running, stage))
    for block, record in enumerate(ancestor.records.blocks):
        if record.seal and ancestor.records.spec.graph.get_stage_name(block) == stage:
            accepted |= ancestor.list_origins(record.seal)
    rules = [rule for rule in source.list_rules(stage) if not (rule.exposures or rule.sites)]
    return [
        origin
        for origin in reuse.origins
        if (origin.campaign, origin.pipeline.version) in accepted
        and reuse.list_differences(pipeline, origin, stage) in ([], ["version"])
        and not any(rule.matches_origin(origin.campaign, "", origin.pipeline.version) for rule in rules)
    ]


def _describe_named_directories(pipeline: PipelineSpec) -> Iterator[str]:
    """Declared external inputs suggest that a directory's other files do not count, but they do."""
    for name, stage in pipeline.stages.items():
        for key, value in pipeline.get_parameters(name).items() if stage.external_inputs else ():
            is_directory = isinstance(value, str) and (path := Path(value)).is_absolute() and not path.suffix
            if is_directory and not any(map(path.is_relative_to, stage.unchecked_inputs)):
                yield (
                    f"all {name} jobs run again if a file was added or changed under {value}, which the "
                    f"parameter {key} names. If jobs read only their external_inputs there, list it in "
                    "unchecked_inputs; that changes the environment digest once"
                )


def find_reuse_warnings(ancestry: Ancestry, reuse: ReuseSpec, pipeline: PipelineSpec) -> Iterator[str]:
    yield from _describe_named_directories(pipeline)
    for column in ancestry.undeclared_columns:
        yield (
            f"all image jobs run again, because the files in column {column!r} have no recorded digest. In "
            f'[pipeline.image], declare them in external_inputs, or set unchecked_inputs = ["row.{column}"] '
            "if jobs do not read them or they never change"
        )
    for ancestor, source in zip(ancestry.sources, reuse.sources, strict=True):
        for stage in STAGE_NAMES:
            is_running = ancestor is ancestry.superseded
            for origin in _list_candidates(ancestor, source, reuse, pipeline, stage, is_running=is_running):
                subject = f"the {stage} results of {origin.campaign}, version {origin.pipeline.version},"
                if _has_unverified_declaration(pipeline, origin, stage):
                    yield (
                        f"{subject} may run again, because their digest has only the declared environment; "
                        "reuse_environments accepts the environment_digest that `skyledger trace` shows"
                    )
                if lacks_environment(pipeline, origin, stage):
                    yield (
                        f"{subject} run again if they predate environment digests; "
                        f'reuse_environments = ["{UNRECORDED_ENVIRONMENT}"] accepts them'
                    )
                elif origin.pipeline.version in reuse.reuse_versions.get(stage, ()) and not has_same_code(
                    pipeline, origin.pipeline, stage
                ):
                    yield f"{subject} are reused although the code differs, because of reuse_versions"
