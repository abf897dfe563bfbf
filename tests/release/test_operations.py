import asyncio
import dataclasses
import json
import math

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.lookup import find_image_jobs
from skyledger.formats import merge
from skyledger.formats.rows_header import encode_rows
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.control import (
    AuditRecord,
    DrainSite,
    ExcludeJobs,
    JobSet,
    RaiseExclusionLimit,
    UpdatePipeline,
)
from skyledger.release import operations, reasons
from skyledger.release.layout import encode_json
from skyledger.release.operations import build_operations, list_valid_versions
from skyledger.release.publish import publish_release
from skyledger.release.verify import verify_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.specs.reuse import Origin, ReuseSource, ReuseSpec
from skyledger.system.errors import ReleaseRefusedError
from tests.release import campaigns


def build_record(action, reason=""):
    return AuditRecord(1.8e9, "lyra", "vera", reason, action)


def build_exclusion(block, job):
    return ExcludeJobs([JobSet(block, BitMap([job]).serialize())])


def list_problems(campaign):
    campaign.release = None
    asyncio.run(publish_release(campaign))
    return asyncio.run(verify_stored_release(campaign))[0].problems


@pytest.mark.slow
def test_release_has_versions_the_audit_log_and_who_excluded_each_job(plan, tmp_path):
    class ExcludingCampaign(campaigns.FakeCampaign):
        def make_seal_request(self, record):
            exclusions = [
                (BitMap([job]).serialize(), reason)
                for (block, job), reason in ((first, "dead amplifier"), (second, "too late"))
                if block == record.block
            ]
            return replace(super().make_seal_request(record), exclusions=exclusions)

    first, second = (
        find_image_jobs(PlanExpander(plan), exposure, campaigns.EXCLUDED_DETECTOR)[0] for exposure in (10, 11)
    )
    campaign = ExcludingCampaign(plan)
    campaign.actions = [
        build_record(UpdatePipeline(replace(plan.pipeline, version="2", code_digest="ab" * 32))),
        build_record(build_exclusion(*first), "dead amplifier"),
        build_record(build_exclusion(*second), "too late"),
        build_record(DrainSite("northmoor")),
        build_record(RaiseExclusionLimit(1.0)),
    ]
    directory = campaign.publish_and_export(tmp_path / "release")
    assert verify_release(directory).problems == []
    operations = json.loads((directory / "operations.json").read_text())
    assert operations["pipelines"][1]["code_digest"] == "ab" * 32
    assert [entry.get("job_count") for entry in operations["audit_log"]] == [None, 1, None, None, None]
    assert [entry.get("unaffected_job_count") for entry in operations["audit_log"]] == [
        None,
        None,
        1,
        None,
        None,
    ]
    assert operations["audit_log"][-1]["max_excluded_fraction"] == 1.0
    rows = map(json.loads, (directory / "exclusions.jsonl").read_text().splitlines())
    assert [row["exposure_id"] for row in rows if row["excluded_by"] == "operator"] == [10]


def build_upgraded_campaign(plan, reason, recorded_reason):
    """The ledger has an operator's unredacted `reason`, and the job's completion has `recorded_reason`."""

    class UpgradedCampaign(campaigns.FakeCampaign):
        def make_seal_request(self, record):
            exclusions = [(BitMap([job]).serialize(), reason)] * (record.block == excluded_block)
            return replace(super().make_seal_request(record), exclusions=exclusions)

        def make_image_outcomes(self, block):
            outcomes = super().make_image_outcomes(block)
            changes = {job: recorded_reason} if block == excluded_block else {}
            return dataclasses.replace(outcomes, exclusions=outcomes.exclusions | changes)

    ((excluded_block, job),) = find_image_jobs(PlanExpander(plan), 10, campaigns.EXCLUDED_DETECTOR)
    campaign = UpgradedCampaign(plan)
    campaign.actions = [build_record(build_exclusion(excluded_block, job), reason)]
    return campaign


@pytest.mark.parametrize("last_earlier_step", ["request", "completion", "seal"])
def test_reason_from_before_an_upgrade_is_redacted(plan, tmp_path, monkeypatch, last_earlier_step):
    reason, redacted = "see https://a.example/?page=2", "see https://a.example/?[redacted]"
    monkeypatch.setattr(reasons, "read_plan_version", lambda _: 3)
    if last_earlier_step == "seal":
        monkeypatch.setattr(merge, "redact_credentials", str)
    campaign = build_upgraded_campaign(plan, reason, redacted if last_earlier_step == "request" else reason)
    directory = campaign.publish_and_export(tmp_path / "release")
    (entry,) = json.loads((directory / "operations.json").read_text())["audit_log"]
    assert (entry["reason"], entry.get("job_count")) == (redacted, 1)
    rows = map(json.loads, (directory / "exclusions.jsonl").read_text().splitlines())
    expected = reason if last_earlier_step == "seal" else redacted
    assert [row["reason"] for row in rows if row["excluded_by"] == "operator"] == [expected]


def test_credential_in_a_manifest_from_before_an_upgrade_is_refused(plan, monkeypatch):
    reason = "see https://a.example/?X-Amz-Signature=9f86d081"
    monkeypatch.setattr(reasons, "read_plan_version", lambda _: 3)
    monkeypatch.setattr(merge, "redact_credentials", str)
    with pytest.raises(ReleaseRefusedError, match=r"reason in block \d+ contains a credential") as refusal:
        asyncio.run(publish_release(build_upgraded_campaign(plan, reason, reason)))
    assert refusal.value.is_permanent
    assert "9f86d081" not in str(refusal.value)


@pytest.mark.slow
def test_results_of_a_version_that_the_audit_log_lacks_fail(plan, monkeypatch):
    update, build_completion = replace(plan.pipeline, version="2"), campaigns.build_completion
    monkeypatch.setattr(
        campaigns,
        "build_completion",
        lambda outcomes, **options: build_completion(outcomes, **options | {"pipeline": update}),
    )
    campaign = campaigns.FakeCampaign(plan)
    with pytest.raises(ReleaseRefusedError, match="pipeline version '2'"):
        list_problems(campaign)
    with monkeypatch.context() as earlier_build:
        earlier_build.setattr("skyledger.release.building._check_versions", lambda _: None)
        assert "pipeline_version '2'" in list_problems(campaign)[0]
    campaign.actions = [build_record(UpdatePipeline(update))]
    assert list_problems(campaign) == []


def test_exclusion_of_a_job_outside_the_plan_fails(campaign):
    campaign.actions = [build_record(build_exclusion(0, 1_000_000))]
    assert "audit_log[0]" in list_problems(campaign)[0]


@pytest.mark.slow
def test_dropped_rows_of_an_upgraded_campaign_are_unknown(plan, tmp_path, monkeypatch):
    monkeypatch.setattr(
        "skyledger.formats.rows.encode_rows", lambda rows: encode_rows(replace(rows, dropped_row_counts=[]))
    )
    directory = campaigns.FakeCampaign(plan).publish_and_export(tmp_path / "release")
    assert json.loads((directory / "release.json").read_text())["dropped_row_count"] is None
    assert verify_release(directory).problems == []


def test_ancestors_credentials_are_redacted_and_its_other_stage_stays_reusable(campaign):
    url, pipeline = "postgresql://survey:hunter2@db.example/raw", campaign.spec.pipeline
    pipeline = replace(pipeline, image=replace(pipeline.image, code_digest="ab", parameters={"gain": 2}))
    patch = replace(
        pipeline.patch,
        function=None,
        command=("stack", "--password", "hunter2"),
        parameters={"api_key": "hunter2", url: 1},
        external_inputs={"flat": ExternalInputSpec({"lyra": url})},
        environment=url,
    )
    origins = (
        Origin("second", replace(pipeline, patch=patch)),
        Origin("first", replace(pipeline, parameters={"archive": {"urls": [url]}})),
    )
    reuse = ReuseSpec((ReuseSource("second"),), origins)
    campaign.spec = replace(campaign.spec, pipeline=pipeline, reuse=reuse)
    operations = build_operations(asyncio.run(campaign.get_records()))
    assert b"hunter2" not in encode_json(operations)
    assert list_valid_versions(operations, pipeline.stage_table[0], "dr1") == [
        (None, pipeline.version),
        ("second", pipeline.version),
    ]


@pytest.mark.slow
@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_non_finite_parameters_are_recorded(plan, tmp_path, monkeypatch, is_earlier_release):
    parameters = {"limits": [-math.inf, math.inf], "fill": {"value": math.nan}}
    pipeline = replace(plan.pipeline, parameters=parameters)
    with monkeypatch.context() as publisher:
        if is_earlier_release:
            publisher.setattr(operations, "spell_non_finite_floats", lambda value: value)
        campaign = campaigns.FakeCampaign(dataclasses.replace(plan, pipeline=pipeline))
        directory = campaign.publish_and_export(tmp_path / "release")
    assert verify_release(directory).problems == []
    if not is_earlier_release:
        (recorded,) = json.loads((directory / "operations.json").read_text())["pipelines"]
        assert recorded["parameters"] == {"limits": ["-Infinity", "Infinity"], "fill": {"value": "NaN"}}
