"""R23 and R24 at the end of a graph's campaign, checked against an independent list of each job's inputs."""

import hashlib
import io
from collections import Counter, defaultdict
from typing import Any, NamedTuple

import pyarrow.parquet as pq

from skyledger.plan.plan import Plan
from tests.simulation.graphs import CATALOG, DETECTOR, KEY_FIELDS, PATCH, SURVEY, Graph, GraphStage
from tests.simulation.invariants.files import FileIndex
from tests.simulation.invariants.ledger import CampaignFacts
from tests.simulation.invariants.violations import check_rule
from tests.simulation.pipeline import TOKEN_BYTES, Attempt, InputKey
from tests.simulation.settings import list_overlaps


class AcceptedJob(NamedTuple):
    row: dict[str, Any]
    outputs: dict[str, bytes]  # Empty if the job is excluded.


def check_phases(graph: Graph, plan: Plan) -> None:
    """The other invariants take the two kinds of edges from the plan."""
    blocks = plan.graph
    phases = {stage.name: stage.phase for stage in blocks.stages if stage.name in graph.phases}
    check_rule("R23", phases == graph.phases, "the phases are %s; expected %s", phases, graph.phases)
    for block in range(blocks.block_count):
        phase = blocks.get_stage(block).phase
        is_local = all(blocks.get_stage(source).phase == phase for source in blocks.inputs[block])
        is_barrier = all(blocks.get_stage(source).phase < phase for source in blocks.barrier_inputs[block])
        check_rule("R23", is_local and is_barrier, "block %d has an edge of the wrong kind", block)


class GraphChecker:
    def __init__(
        self,
        files: FileIndex,
        campaign: CampaignFacts,
        plan: Plan,
        graph: Graph,
        attempts: dict[bytes, Attempt],
    ) -> None:
        self._graph = graph
        self._attempts = attempts
        self._overlaps = list_overlaps(plan)
        self._gathering_stages = {stage.gathers: stage.name for stage in plan.graph.stages if stage.gathers}
        self.jobs = {stage.name: _read_jobs(files, campaign, stage) for stage in plan.graph.stages}

    def check_stages(self) -> None:
        for stage in self._graph.stages:
            keys = {_project_overlap(overlap, stage.dimension) for overlap in self._overlaps}
            check_rule("R1", self.jobs[stage.name].keys() == keys, "%s has other jobs", stage.name)
            if stage.repeats:
                self._check_repetition(stage)
            else:
                self._check_inputs(stage)
            if stage.name in self._gathering_stages:
                self._check_gathered_rows(stage)

    def _check_inputs(self, stage: GraphStage) -> None:
        """P2: a job read the accepted bytes of exactly its inputs. R23.4: none ran without an input."""
        input_keys = {source: self._join_stages(stage, source) for source in stage.sources}
        for key, job in self.jobs[stage.name].items():
            expected = {}
            for name in stage.inputs:
                source, _, output = name.partition(".")
                items = ((item, self.jobs[source][item]) for item in sorted(input_keys[source][key]))
                expected[name] = [
                    (item, each.row[f"{output}_sha256"]) for item, each in items if each.outputs
                ]
            label = stage.name, key
            if not job.outputs:
                check_rule("R23.4", stage.dimension != SURVEY, "%s is excluded", label)
                has_cause = "input" not in job.row["exclusion_reason"] or not all(expected.values())
                check_rule("R23.4", has_cause, "%s is excluded despite its inputs: %s", label, job.row)
                continue
            can_run = all(expected.values()) or stage.dimension == SURVEY
            check_rule("R23.4", can_run, "%s ran without an input", label)
            attempt = self._find_attempt(stage, job)
            check_rule(
                "P2", attempt.key == (stage.name, *key), "%s has the outputs of %s", label, attempt.key
            )
            inputs = {name: sorted(items) for name, items in attempt.inputs.items()}
            check_rule("P2", inputs == expected, "%s read %s; accepted are %s", label, inputs, expected)

    def _check_repetition(self, stage: GraphStage) -> None:
        """A job has the first instance's accepted outputs, or those of an attempt of its own."""
        original = self._graph.get_original(stage.name)
        for key, job in self.jobs[stage.name].items():
            first_job, label = self.jobs[original.name][key], (stage.name, key)
            if job.outputs:
                check_rule("repeats", first_job.outputs, "%s lacks the first instance's exclusion", label)
                attempt = self._find_attempt(original, job)
                is_adopted = attempt is self._find_attempt(original, first_job)
                is_rerun = attempt.key == (stage.name, *key)
                if job.row["reused_from"]:  # The release does not count it among the jobs that ran again.
                    is_rerun &= all(first_job.outputs[name] == job.outputs[name] for name in job.outputs)
                check_rule("repeats", is_adopted or is_rerun, "%s has the outputs of %s", label, attempt.key)

    def _check_gathered_rows(self, stage: GraphStage) -> None:
        """R24: each accepted job returned one row of each table, which only an excluded patch may omit."""
        gathering_jobs = self.jobs[self._gathering_stages[stage.name]]
        reasons = {key: job.row["exclusion_reason"] for key, job in gathering_jobs.items()}
        excluded_keys = {key for key, reason in reasons.items() if reason and "input" not in reason}
        optional_keys = {
            _project_overlap(overlap, stage.dimension)
            for overlap in self._overlaps
            if _project_overlap(overlap, PATCH) in excluded_keys
        }
        jobs = {key: job for key, job in self.jobs[stage.name].items() if job.outputs}
        returned = Counter(_read_token(stage, job) for job in jobs.values())
        required = Counter(_read_token(stage, jobs[key]) for key in jobs.keys() - optional_keys)
        for table in stage.tables:
            leaves = (job.outputs.get(table) for job in gathering_jobs.values())
            tokens = Counter(token for leaf in leaves if leaf for token in _read_table_tokens(leaf))
            is_valid = required <= tokens <= returned
            check_rule("R24", is_valid, "%s has other rows than its accepted jobs returned", table)

    def _join_stages(self, reader: GraphStage, source: str) -> dict[InputKey, set[InputKey]]:
        """A job reads those that share its exposure, position and band, as far as both have those."""
        dimension, input_keys = self._graph.get_stage(source).dimension, defaultdict(set)
        for overlap in self._overlaps:
            input_keys[_project_overlap(overlap, reader.dimension)].add(_project_overlap(overlap, dimension))
        return input_keys

    def _find_attempt(self, stage: GraphStage, job: AcceptedJob) -> Attempt:
        attempt = self._attempts[_read_token(stage, job)]
        check_rule("R26", attempt.label == self._graph.label, "%s ran for another campaign", attempt)
        return attempt


def _project_overlap(overlap: dict[str, Any], dimension: str) -> InputKey:
    return tuple(overlap[name] for name in KEY_FIELDS[dimension])


def _read_token(stage: GraphStage, job: AcceptedJob) -> bytes:
    tokens = set()
    for name, contents in job.outputs.items():
        if name in (*stage.unpublished, *stage.publish) and name != CATALOG:
            tokens.add(contents[:TOKEN_BYTES])
        elif name in (CATALOG, *stage.tables) and stage.dimension != DETECTOR:
            tokens.update(_read_table_tokens(contents))
    check_rule("P2", len(tokens) == 1, "%s has outputs of %d attempts", job.row, len(tokens))
    return tokens.pop()


def _read_table_tokens(contents: bytes) -> list[bytes]:
    return pq.ParquetFile(io.BytesIO(contents)).read(["token"], use_threads=False)["token"].to_pylist()


def _read_jobs(files: FileIndex, campaign: CampaignFacts, stage: Any) -> dict[InputKey, AcceptedJob]:
    jobs = {}
    for block in campaign.spec.graph.stage_blocks[stage.name]:
        manifest = files.get_manifest(campaign.get_manifest(block))
        locations = manifest.read_locations(list(manifest.header.outputs))
        for index, row in enumerate(manifest.read_all_columns().to_pylist()):
            key, outputs = tuple(row[name] for name in KEY_FIELDS[stage.dimension]), {}
            check_rule("R1", key not in jobs, "%s has two rows of %s", stage.name, key)
            for name in () if locations.is_excluded[index] else manifest.header.outputs:
                outputs[name] = b""
                if row[f"{name}_size"]:
                    pack, offset, size = locations.get_range(name, index)
                    outputs[name] = files.get_contents(pack)[offset : offset + size]
                    is_intact = hashlib.sha256(outputs[name]).digest() == row[f"{name}_sha256"]
                    check_rule("R2", is_intact, "%s of %s does not match its checksum", name, row)
            jobs[key] = AcceptedJob(row, outputs)
    return jobs
