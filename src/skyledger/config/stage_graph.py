"""Orders the stages of `[pipeline.stages]`, adds the implicit ones (R24) and assigns phases (R23)."""

import graphlib
import re
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import fields, replace

from skyledger.config.schema import Section
from skyledger.specs.pipeline import GATHERING_MODULE, LOG_OUTPUT, UNLOCATED_SUFFIX, StageSpec
from skyledger.specs.stages import MAX_STAGES, Dimension, Stage

_STAGE_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,47}")
_RESERVED_STAGE_NAMES = (
    "images",
    "patches",
)  # The directories of the stages "image" and "patch" in a release.
_GATHERING_SUFFIX = "_tables"
_MAX_OUTPUTS = 64


class StageDraft(NamedTuple):
    """A stage as the campaign file declares it."""

    dimension: Dimension
    spec: StageSpec
    needs_approval: bool = False
    repeats: str = ""
    gathers: str = ""

    @property
    def has_catalog(self) -> bool:
        return self.dimension is Dimension.PATCH and "catalog" in self.spec.outputs

    def can_read_locally(self, source: "StageDraft") -> bool:
        """An operator approves accepted results. Gathering them is part of what there is to approve."""
        awaits_approval = source.needs_approval and not self.gathers
        return self.dimension.can_read_locally(source.dimension) and not awaits_approval

    def list_sources(self) -> list[str]:
        return list(dict.fromkeys(name.partition(".")[0] for name in self.spec.inputs))

    def list_predecessors(self) -> list[str]:
        return [*self.list_sources(), *filter(None, [self.repeats])]


def validate_repeats(section: Section) -> None:
    """Refuse any other key in the table of a stage with `repeats`."""
    for field in fields(section):
        default = field.default_factory() if callable(field.default_factory) else field.default
        if field.name != "repeats" and getattr(section, field.name) != default:
            raise ValueError(
                f"{field.name} is not allowed with repeats, which takes every key from that stage"
            )


def resolve_stages(
    declared: Mapping[str, StageDraft], repeats: Mapping[str, str]
) -> tuple[tuple[Stage, ...], dict[str, StageSpec]]:
    """Return the table and each stage's spec. `repeats` maps each second instance to the first."""
    _validate_names([*declared, *repeats])
    _validate_tables(declared)
    drafts: dict[str, StageDraft] = {}
    for name, draft in declared.items():
        drafts |= _expand_tables(name, draft)
        if draft.spec.tables and (implicit := name + _GATHERING_SUFFIX) in (*declared, *repeats):
            raise ValueError(f"stages.{implicit}: the name is reserved for gathering stages.{name}.tables")
    drafts |= {name: _repeat_stage(name, first, declared, drafts) for name, first in repeats.items()}
    if len(drafts) > MAX_STAGES:
        raise ValueError(
            f"stages has {len(drafts)} stages, with the implicit ones; the limit is {MAX_STAGES}"
        )
    for name in drafts:
        _validate_inputs(name, drafts, declared)
    order = _sort_stages(drafts)
    phases = _assign_phases(order, drafts)
    order.sort(key=phases.__getitem__)
    for name in order:
        _validate_barrier_edges(name, drafts, phases)
    table = tuple(
        Stage(
            index,
            name,
            (draft := drafts[name]).dimension,
            sources=tuple(draft.list_sources()),
            phase=phases[name],
            has_catalog=draft.has_catalog,
            repeats=draft.repeats,
            needs_approval=draft.needs_approval,
            gathers=draft.gathers,
        )
        for index, name in enumerate(order)
    )
    return table, {name: drafts[name].spec for name in order}


def _validate_names(names: list[str]) -> None:
    for name in names:
        if not _STAGE_NAME.fullmatch(name):
            raise ValueError(f"stages: {name!r} must be a letter and at most 47 letters, digits or '_'")
        if name.lower() in _RESERVED_STAGE_NAMES:
            raise ValueError(f"stages: the name {name!r} is reserved for a directory of the release")
    if len({name.lower() for name in names}) != len(names):
        raise ValueError(f"stages: names must differ in more than letter case, got {', '.join(names)}")


def _validate_tables(drafts: Mapping[str, StageDraft]) -> None:
    owners: dict[str, str] = {}
    for name, draft in drafts.items():
        for table in draft.spec.tables:
            if table not in draft.spec.outputs or draft.spec.tables.count(table) > 1:
                raise ValueError(f"stages.{name}.tables: {table!r} must appear once, and be one of outputs")
            if table in ("catalog", LOG_OUTPUT, "dropped"):
                raise ValueError(f"stages.{name}.tables: the name {table!r} is reserved")
            if (owner := owners.setdefault(table.lower(), name)) != name:
                raise ValueError(
                    f"stages.{name}.tables: stage {owner!r} also has a table {table!r}; rename one"
                )
        for output in draft.spec.outputs:
            if output.endswith(UNLOCATED_SUFFIX):
                raise ValueError(f"stages.{name}.outputs: {output!r} must not end in {UNLOCATED_SUFFIX!r}")
    producers = [name for name, draft in drafts.items() if "catalog" in draft.spec.outputs]
    if len(producers) != 1 or not drafts[producers[0]].has_catalog:
        raise ValueError(
            "stages: exactly one stage, with the dimension 'patch', must have the output 'catalog', but "
            f"{producers} have it; give any other table another name, and list it in its stage's tables"
        )
    if "catalog" not in drafts[producers[0]].spec.publish:
        raise ValueError(f"stages.{producers[0]}.publish must contain 'catalog', the release's main catalog")


def _expand_tables(name: str, draft: StageDraft) -> dict[str, StageDraft]:
    """Return the stage with the outputs for its rows without a position, and any stage that gathers it."""
    spec, dimension = draft.spec, draft.dimension
    is_gathered = dimension in (Dimension.DETECTOR, Dimension.PATCH_BAND)
    located = (*["catalog"] * draft.has_catalog, *spec.tables)
    has_unlocated = dimension in (Dimension.DETECTOR, Dimension.PATCH)
    unlocated = tuple(table + UNLOCATED_SUFFIX for table in located if has_unlocated)
    if len(spec.outputs + unlocated) > _MAX_OUTPUTS:
        raise ValueError(f"stages.{name}.outputs: the limit is {_MAX_OUTPUTS}, and each table counts twice")
    publish = tuple(dict.fromkeys(spec.publish + (() if is_gathered else spec.tables) + unlocated))
    expanded = replace(
        spec, outputs=spec.outputs + unlocated, tables=spec.tables + unlocated, publish=publish
    )
    drafts = {name: draft._replace(spec=expanded)}
    if is_gathered and spec.tables:
        # A patch-band table may refer to the catalog's objects for its positions.
        catalogs = [item for item in spec.inputs if item.endswith(".catalog") and dimension.has_patch]
        gathering = StageSpec(
            outputs=spec.tables,
            function=f"{GATHERING_MODULE}:gather_tables",
            inputs=(*(f"{name}.{table}" for table in spec.tables), *catalogs),
            tables=spec.tables,
        )
        drafts |= _expand_tables(
            name + _GATHERING_SUFFIX, StageDraft(Dimension.PATCH, gathering, gathers=name)
        )
    return drafts


def _repeat_stage(
    name: str, first: str, declared: Mapping[str, StageDraft], drafts: Mapping[str, StageDraft]
) -> StageDraft:
    """The second instance runs the same code on the same inputs, but publishes nothing."""
    if first not in declared or declared[first].dimension is not Dimension.DETECTOR:
        choices = [key for key, draft in declared.items() if draft.dimension is Dimension.DETECTOR]
        raise ValueError(f"stages.{name}.repeats = {first!r} must name one of the detector stages {choices}")
    if not any(name in draft.list_sources() for draft in drafts.values()):
        raise ValueError(f"stages.{name}: no stage reads it; name it in a stage's inputs, or remove it")
    spec = declared[first].spec
    file_names = spec.file_names if spec.command else {}  # A function's only name published files.
    spec = replace(spec, publish=(), tables=(), table_columns={}, file_names=file_names)
    return StageDraft(Dimension.DETECTOR, spec, repeats=first)


def _validate_inputs(name: str, drafts: Mapping[str, StageDraft], declared: Mapping[str, StageDraft]) -> None:
    draft, key = drafts[name], f"stages.{name}.inputs"
    if not draft.spec.inputs and draft.dimension is not Dimension.DETECTOR:
        raise ValueError(
            f'{key} must name at least one "STAGE.OUTPUT"; only a detector stage reads raw images'
        )
    for item in draft.spec.inputs:
        source, _, output = item.partition(".")
        if source not in drafts or drafts[source].gathers or not output:
            names = ", ".join(other for other in drafts if other != name and not drafts[other].gathers)
            raise ValueError(f'{key}: {item!r} must have the form "STAGE.OUTPUT", with a stage of {names}')
        if output not in (outputs := drafts[source].spec.returned_outputs):
            raise ValueError(f"{key}: stage {source!r} has no output {output!r}; it has {', '.join(outputs)}")
        if first := drafts[source].repeats:
            if output in declared[first].spec.publish + declared[first].spec.tables:
                raise ValueError(
                    f"{key}: {source!r} exposes no output in the publish or tables of {first!r}, which would "
                    f'then have two versions; read "{first}.{output}"'
                )
            if not draft.dimension.has_patch:
                raise ValueError(
                    f"{key}: only a patch or patch_band stage can read {source!r}, which publishes nothing; "
                    f'add {output!r} to stages.{first}.publish, and read "{first}.{output}"'
                )


def _sort_stages(drafts: Mapping[str, StageDraft]) -> list[str]:
    """Keep the file's order as far as the edges allow."""
    predecessors = {name: draft.list_predecessors() for name, draft in drafts.items()}
    try:
        graphlib.TopologicalSorter(predecessors).prepare()
    except graphlib.CycleError as error:
        raise ValueError(
            f"stages: the inputs form the cycle {' -> '.join(error.args[1])}; remove one of these inputs, "
            "or declare a further stage for each iteration"
        ) from None
    order: list[str] = []
    while pending := [name for name in drafts if name not in order]:
        order.append(next(name for name in pending if set(predecessors[name]) <= set(order)))
    return order


def _assign_phases(order: list[str], drafts: Mapping[str, StageDraft]) -> dict[str, int]:
    """Give each stage the earliest phase, and move each second instance to that of its latest reader."""
    min_phases = {name: 0 for name in order if drafts[name].repeats}
    for _ in range(len(order) + 1):
        phases: dict[str, int] = {}
        detector_phases: set[int] = set()
        for name in order:
            dimension, phase = drafts[name].dimension, min_phases.get(name, 0)
            for source in drafts[name].list_predecessors():
                phase = max(phase, phases[source] + (not drafts[name].can_read_locally(drafts[source])))
            if dimension is Dimension.DETECTOR:
                while phase in detector_phases:
                    phase += 1
                detector_phases.add(phase)
            phases[name] = phase
        reader_phases = {
            name: max(phases[reader] for reader in order if name in drafts[reader].list_sources())
            for name in min_phases
        }
        if not (unsettled := [name for name in min_phases if reader_phases[name] != phases[name]]):
            return phases
        min_phases = reader_phases
    raise ValueError(
        f"stages.{unsettled[0]}: its readers cannot all share its phase, which has only one detector stage; "
        f"give the readers of each phase their own stage with repeats = {drafts[unsettled[0]].repeats!r}, "
        "or publish the outputs that they read"
    )


def _validate_barrier_edges(name: str, drafts: Mapping[str, StageDraft], phases: Mapping[str, int]) -> None:
    for item in drafts[name].spec.inputs:
        source, _, output = item.partition(".")
        if phases[source] != phases[name] and output not in drafts[source].spec.publish:
            remedy = f"add {output!r} to stages.{source}.publish, which copies it to a second site"
            can_repeat = drafts[source].dimension is Dimension.DETECTOR and drafts[name].dimension.has_patch
            if can_repeat and output not in drafts[source].spec.tables:
                remedy += f', or read it from a new stage with repeats = "{source}"'
            raise ValueError(
                f"stages.{name}.inputs: {item!r} is not published, but crosses a barrier from phase "
                f"{phases[source]} to phase {phases[name]}; {remedy}"
            )
