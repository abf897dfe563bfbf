"""A trace as a W3C PROV-JSON document. Jobs are activities, files are entities, and workers are agents."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from typing import Any
from urllib.parse import quote

from skyledger.release.trace.model import Trace, TracedImage


def build_prov_document(trace: Trace, input_names: Sequence[str]) -> dict[str, Any]:
    """`input_names` are the image outputs that patch jobs read. Jobs without a result are omitted."""
    document = _Document(trace)
    activities = {
        patch.patch: document.add_job(("patch", patch.patch), {"patch": patch.patch}, patch.result)
        for patch in trace.patches
        if patch.result
    }
    for image in trace.images:
        document.add_image(
            image, input_names, [activities[patch] for patch in image.patches if patch in activities]
        )
    if trace.object_id is not None:
        for activity in activities.values():
            entity = document.add_element(
                "entity", _format_id("object", trace.object_id), {"object_id": trace.object_id}
            )
            document.add_relation("wasGeneratedBy", entity=entity, activity=activity)
            document.add_relation("hadMember", collection=f"{activity}/catalog", entity=entity)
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
        raw_image = self.add_element("entity", _format_id("raw", *key.values()), key | {"band": image.band})
        origin = {"skyledger:declared_by": "exposure table", "skyledger:verified": image.is_exposure_verified}
        self.sections["entity"][raw_image] |= _format_attributes("column", image.exposure) | origin
        self.add_relation("used", activity=activity, entity=raw_image)
        for name in input_names if image.result["outputs"] else ():
            for reader in readers:
                self.add_relation("used", activity=reader, entity=f"{activity}/{name}")

    def add_job(self, path: Sequence[object], key: Mapping[str, object], result: Mapping[str, Any]) -> str:
        attributes = {**key, **result}
        outputs, finished_at = attributes.pop("outputs"), attributes.pop("finished_at")
        external_inputs = attributes.pop("external_inputs", {})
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
