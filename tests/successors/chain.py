"""R18: a random chain of successors on real processes. Each must equal a run from scratch."""

import contextlib
import copy
import hashlib
import io
import json
import os
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from random import Random
from unittest import mock

import pyarrow.parquet as pq

from skyledger.cli.main import main
from skyledger.config.campaign import load_campaign
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.testbed.ports import reserve_address
from tests.end_to_end.commands import run_command
from tests.successors.survey import STAGES, Survey, list_allowed_pipelines

SITES = ("lyra", "westhaven", "northmoor")
CAMPAIGN_TIMEOUT_S = 120


@contextlib.contextmanager
def start_cluster(root: Path, worker_sites):
    """Its workers keep running through all edits."""
    for name in ("pipeline", "libraries", "bin"):
        (root / name).mkdir()
    environment = {
        "PATH": f"{root / 'bin'}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": os.pathsep.join(filter(None, [str(root / "libraries"), os.environ.get("PYTHONPATH")])),
        "SKYLEDGER_CLUSTER": str(root / "cluster.toml"),
        "SKYLEDGER_CACHE": str(root / "cache"),
    }
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.dict(os.environ, environment))
        sites = {
            name: {
                "registry": [stack.enter_context(reserve_address()) for _ in range(3)],
                "stores": [stack.enter_context(reserve_address()) for _ in range(2)],
                "workers": [{"hosts": "localhost", "processes": 1, "slots": 2}] * (name in worker_sites),
                "pipeline_path": "pipeline",
                "allowed_pipelines": list_allowed_pipelines(),
            }
            for name in SITES
        }
        write_toml(root / "cluster.toml", {"sites": sites})
        run_command("cluster", "init")
        stack.callback(run_command, "cluster", "down")
        run_command("cluster", "up")
        run_command("cluster", "check", "--wait-seconds=90", "--samples=0")
        yield


def write_toml(path, document):
    """Inline tables keep the order of their keys, which a library's writer changes."""

    def format_value(value):
        if isinstance(value, dict):
            return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
        return f"[{', '.join(map(format_value, value))}]" if isinstance(value, list) else json.dumps(value)

    path.write_text("".join(f"{key} = {format_value(value)}\n" for key, value in document.items()))


def run_json(*arguments, may_refuse=False):
    output, diagnostics = io.TextIOWrapper(io.BytesIO()), io.StringIO()
    with contextlib.redirect_stdout(output), contextlib.redirect_stderr(diagnostics):
        try:
            main([*map(str, arguments), "--json"])
        except SystemExit as result:
            assert result.code in (0, 2 * may_refuse), diagnostics.getvalue()
    output.seek(0)
    return json.load(output)


@dataclass
class Campaign:
    name: str
    survey: Survey
    lineage: list["Campaign"]  # Its `reuse_from` and that one's ancestors.
    document: dict
    rows: dict[tuple[str, int], dict]  # Of its provenance, by stage and exposure id or patch.


class Chain:
    def __init__(self, root: Path, seed: int, *, has_workers_at_all_sites: bool = False):
        self._root, self._seed, self._random = root, seed, Random(seed)
        self._survey = Survey.create_survey(root, self._random)
        # With several sites, a job also runs again if its block gets an owner that lacks the result.
        self._shares = dict.fromkeys(SITES if self._random.random() < 0.3 else SITES[:1], 1)
        self._worker_sites = SITES if has_workers_at_all_sites else tuple(self._shares)
        self._campaigns: list[Campaign] = []
        self._path = root / "pipeline/campaign.toml"
        self.log: list[str] = []
        self.counts = Counter()

    def run_chain(self, successor_count: int):
        with start_cluster(self._root, self._worker_sites):
            self._run_campaigns(successor_count)

    def _run_campaigns(self, successor_count):
        random = self._random
        self._run_campaign(None, [])
        for _ in range(successor_count):
            edits = [self._survey.apply_edit(random) for _ in range(random.choice((1, 1, 1, 2, 3)))]
            self._survey.version += random.random() < 0.2
            rules = [rule for _, rules in edits for rule in rules]
            for rule in rules:  # A rule must name an exposure of the table, so undo a later veto.
                if rule["exposure"] not in self._survey.rows:
                    self._survey.add_exposure(random, rule["exposure"])
            self.log += [description for description, _ in edits]
            latest = self._campaigns[-1]
            skipping = (
                latest.lineage[:1] * 8 if latest.document["rerun"] else []
            )  # Its rules must carry over.
            self._run_campaign(random.choice([*[latest] * 6, *self._campaigns[-4:], *skipping]), rules)
            if random.random() < 0.3:
                run_json("release", "publish", "--wait")
        self._run_campaign(None, [])  # Confirms that the prediction is what a run from scratch gives.

    def _run_campaign(self, parent, rules):
        name, survey = f"s{self._seed}-{len(self._campaigns)}", copy.deepcopy(self._survey)
        document = {
            "name": name,
            "exposures": {"path": "visits.csv"},
            "camera": {"detector_size_deg": [0.03, 0.03]},
            "sky": {"shard_order": 9},
            "shares": self._shares,
            "pipeline": survey.build_pipeline(),
            "rerun": rules,
            **({"reuse_from": parent.name} if parent else {}),
        }
        campaign = Campaign(name, survey, [parent, *parent.lineage] if parent else [], document, {})
        styles = [stage.style for stage in survey.stages.values()]
        self.log.append(
            f"submit {name} from {document.get('reuse_from')}, version {survey.version}, {styles}"
        )
        survey.write_files()
        self._submit_campaign(campaign)
        self._campaigns.append(campaign)
        deadline = time.monotonic() + CAMPAIGN_TIMEOUT_S
        while (status := run_json("status"))["state"] != "complete":
            assert status["state"] == "running" and time.monotonic() < deadline, status["problems"]
            time.sleep(0.1)
        export = self._root / "exports" / name
        run_json("release", "export", "--candidate", "--output", export)
        run_json("verify", export, "--processes=1")
        for stage, directory, key in (("image", "images", "exposure_id"), ("patch", "patches", "patch")):
            for row in pq.read_table(export / "provenance" / directory).to_pylist():
                campaign.rows[stage, row[key]] = row
        self._check_results(campaign)
        if parent:
            self._check_reuse(campaign, parent)

    def _submit_campaign(self, campaign):
        """Answer a refusal as an operator who knows about the undeclared file, and about no library."""
        write_toml(self._path, campaign.document)
        if not (refusal := run_json("submit", self._path, "--supersede", may_refuse=True).get("error")):
            return
        versions = {item.survey.version for item in campaign.lineage} - {campaign.survey.version}
        assert versions and "reuse_versions" in refusal, refusal
        self.counts["refusals"] += 1
        for stage in STAGES:
            current = campaign.survey.stages[stage].values
            for version in sorted(versions):
                earlier = [
                    item.survey.stages[stage] for item in campaign.lineage if item.survey.version == version
                ]
                parts = ("code", "helper", "config", "undeclared")
                if all(item.values[part] == current[part] for item in earlier for part in parts):
                    campaign.document["pipeline"][stage].setdefault("reuse_versions", []).append(str(version))
                else:
                    campaign.document["rerun"].append({"stage": stage, "version": str(version)})
        write_toml(self._path, campaign.document)
        run_json("submit", self._path, "--supersede")

    def _check_results(self, campaign):
        survey, expander = campaign.survey, PlanExpander(build_plan(load_campaign(self._path)))
        expected = {("image", visit): survey.predict_image(visit) for visit in survey.rows}
        for inputs in map(expander.expand_shard, range(expander.plan.graph.shard_count)):
            visits = expander.plan.exposures.ids[inputs.exposure_index][inputs.images].tolist()
            for job, patch in enumerate(inputs.patches.tolist()):
                expected["patch", patch] = survey.predict_patch(visits[slice(*inputs.offsets[job : job + 2])])
        assert campaign.rows.keys() == expected.keys()
        for key, row in campaign.rows.items():
            digest = hashlib.sha256(json.dumps(expected[key]).encode()).digest()
            assert get_digest(row) == digest, f"{key}, reused from {row['reused_from']}, has a wrong result"

    def _check_reuse(self, campaign, parent):
        later = self._campaigns[[item.name for item in self._campaigns].index(parent.name) + 1 :]
        rules = [rule for item in later for rule in item.document["rerun"]]
        self.counts["successors"] += 1
        for (stage, job), row in campaign.rows.items():
            self.counts["reused jobs" if row["reused_from"] else "jobs that ran"] += 1
            earlier = parent.rows.get((stage, job))
            if not earlier or get_digest(earlier) != get_digest(row):
                continue
            if len(self._worker_sites) > 1 and earlier["site"] != row["site"] and not row["reused_from"]:
                self.counts["jobs that ran at another site"] += 1
                continue
            is_rejected = {"stage": stage, "version": earlier["pipeline_version"]} in rules
            is_rejected |= stage == "image" and {"exposure": job} in rules
            versions = [
                str(campaign.survey.version),
                *campaign.document["pipeline"][stage].get("reuse_versions", []),
            ]
            # `submit` asks nothing about patch jobs of another version if their source's images all run.
            is_rejected |= stage == "patch" and earlier["pipeline_version"] not in versions
            if repr(campaign.survey.stages[stage]) == repr(parent.survey.stages[stage]) and not is_rejected:
                assert row["reused_from"], f"{stage} {job} ran, although no edit affected it"
                self.counts["jobs that had to be reused"] += 1


def get_digest(row):
    return row.get("image_sha256") or row["coadd_sha256"]
