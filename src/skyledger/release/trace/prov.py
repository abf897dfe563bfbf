"""A trace as a W3C PROV-JSON document. Jobs are activities, files are entities, and workers are agents."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from typing import Any
from urllib.parse import quote

from skyledger.release.trace.model import Trace, TracedImage, TracedJob, TracedStage
from skyledger.specs.pipeline import PipelineSpec


def build_prov_document(trace: Trace, pipeline: PipelineSpec) -> dict[str, Any]:
    """Jobs without a result are omitted."""
    document, input_names = _Document(trace), pipeline.catalog_stage.inputs
    activities = {
        patch.patch: document.add_job(("patch", patch.patch), {"patch": patch.patch}, patch.result)
        for patch in trace.patches
        if patch.result
    }
    for image in trace.images:
        document.add_image(
            image, input_names, [activities[patch] for patch in image.patches if patch in activities]
        )
    producers = list(activities.values())
    if trace.stages:
        producers = document.add_stages(trace.stages, pipeline)
    if trace.object_id is not None:
        for activity in producers:
            entity = document.add_element(
                "entity", _format_id(trace.table or "object", trace.object_id), {"object_id": trace.object_id}
            )
            document.add_relation("wasGeneratedBy", entity=entity, activity=activity)
            document.add_relation(
                "hadMember", collection=f"{activity}/{trace.table or 'catalog'}", entity=entity
            )
    return document.sections


class _Document:
    def __init__(self, trace: Trace) -> None:
        self._code_digests = {"": trace.code_digests, **trace.reused_code_digests}
        self.sections: dict[str, dict[str, Any]] = defaultdict(dict)
        self.sections["prefix"] = {
            "skyledger": "urn:skyledger:term:",
            "column": "urn:skyledger:exposure-column:",
            "campaign": f"urn:skyledger:campaign:{trace.campaign}:",
        }

    def add_image(self, image: TracedImage, input_names: Sequence[str], readers: list[str]) -> None:
        if not image.result:
            return
        key = {"exposure_id": image.exposure_id, "detector": image.detector}
        activity = self.add_job(("image", *key.values()), key, image.result)
        self._add_raw_image(activity, image)
        for name in input_names if image.result["outputs"] else ():
            for reader in readers:
                self.add_relation("used", activity=reader, entity=f"{activity}/{name}")

    def add_stages(self, stages: Sequence[TracedStage], pipeline: PipelineSpec) -> list[str]:
        """Return the activities of the first stage. Only edges between listed jobs are added."""
        activities = {
            (stage.name, index): self.add_job(
                (stage.name, *(key := job.describe_key()).values()), {"stage": stage.name, **key}, job.result
            )
            for stage in stages
            for index, job in enumerate(stage.jobs)
            if job.result
        }
        jobs = {stage.name: stage.jobs for stage in stages}
        outputs = {name: pipeline.get_inputs(name) for name in jobs}
        for (name, index), activity in activities.items():
            if (job := jobs[name][index]).detector is not None:
                self._add_raw_image(activity, job)
            for source, indexes in job.inputs.items():
                for row in indexes:
                    if source not in outputs[name] and (source, row) in activities:  # It repeats that stage.
                        self.add_relation(
                            "wasInformedBy", informed=activity, informant=activities[source, row]
                        )
                    elif (jobs[source][row].result or {}).get("outputs"):
                        for output in outputs[name][source]:
                            self.add_relation(
                                "used", activity=activity, entity=f"{activities[source, row]}/{output}"
                            )
        return [activity for (name, _), activity in activities.items() if name == stages[0].name]

    def _add_raw_image(self, activity: str, image: TracedImage | TracedJob) -> None:
        key = {"exposure_id": image.exposure_id, "detector": image.detector}
        raw_image = self.add_element("entity", _format_id("raw", *key.values()), key | {"band": image.band})
        origin = {"skyledger:declared_by": "exposure table", "skyledger:verified": image.is_exposure_verified}
        self.sections["entity"][raw_image] |= _format_attributes("column", image.exposure) | origin
        self.add_relation("used", activity=activity, entity=raw_image)

    def add_job(self, path: Sequence[object], key: Mapping[str, object], result: Mapping[str, Any]) -> str:
        attributes = {**key, **result}
        outputs, finished_at = attributes.pop("outputs"), attributes.pop("finished_at")
        external_inputs = attributes.pop("external_inputs", {})
        attributes |= {
            f"{name}_row_count": count for name, count in attributes.pop("table_row_counts", {}).items()
        }
        activity = self.add_element("activity", _format_id(*path), attributes)
        version = result["pipeline_version"]
        self.sections["activity"][activity]["prov:endTime"] = datetime.fromtimestamp(
            finished_at, UTC
        ).isoformat()
        worker = self.add_element(
            "agent", _format_id("worker", result["site"], result["worker"]), {"site": result["site"]}
        )
        origin = result.get("reused_from", "")
        pipeline = self.add_element(
            "entity",
            _format_id("pipeline", origin, version) if origin else _format_id("pipeline", version),
            {"version": version, "code_digest": self._code_digests.get(origin, {}).get(version)},
        )
        self.add_relation("wasAssociatedWith", activity=activity, agent=worker, plan=pipeline)
        for name, file in external_inputs.items():
            entity = self.add_element("entity", _format_id("file", file["sha256"], file["path"]), file)
            self.add_relation("used", activity=activity, entity=entity, role=name)
        for name, output in outputs.items():
            entity = self.add_element("entity", f"{activity}/{name}", output)
            self.add_relation("wasGeneratedBy", entity=entity, activity=activity)
        return activity

    def add_element(self, kind: str, identifier: str, attributes: Mapping[str, object]) -> str:
        self.sections[kind][identifier] = _format_attributes("skyledger", attributes)
        return identifier

    def add_relation(self, kind: str, **members: str) -> None:
        section = self.sections[kind]
        section[f"_:{kind}{len(section)}"] = {f"prov:{role}": member for role, member in members.items()}


def _format_id(*path: object) -> str:
    return "campaign:" + "/".join(quote(str(part), safe="") for part in path)


def _format_attributes(prefix: str, attributes: Mapping[str, object]) -> dict[str, object]:
    """PROV has no null, which is also how JSON encodes a number that is not finite."""
    return {
        f"{prefix}:{quote(name, safe='')}": {"$": str(value), "type": "xsd:long"}
        if type(value) is int
        else value
        for name, value in attributes.items()
        if value is not None and not (isinstance(value, float) and not math.isfinite(value))
    }
