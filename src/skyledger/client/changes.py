"""Compares a campaign file with the parts of a submitted campaign that can never change."""

import asyncio
import dataclasses
from typing import Any

import numpy as np
from msgspec.structs import asdict, replace

from skyledger.client.operator import OperatorClient
from skyledger.client.plans import read_plan
from skyledger.client.succession import Ancestor, build_succession_keys
from skyledger.client.unstored_keys import list_contradicted_keys
from skyledger.config.campaign import CampaignConfig, Policy
from skyledger.plan.builder import plan_survey
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan, decode_plan, encode_plan
from skyledger.plan.survey import load_campaign_survey
from skyledger.specs.policy import PolicySpec


async def list_changed_sections(client: OperatorClient, config: CampaignConfig) -> list[str]:
    """Return the sections of `config`, other than the pipeline, that differ from those submitted."""
    records = await client.get_records(config.name)
    spec, plan = records.spec, await read_plan(client, records.spec)
    sections = await asyncio.to_thread(_compare_plans, plan, config)
    if config.shares != spec.shares:
        sections.append("shares")
    if config.share != spec.share:
        sections.append("share")
    if spec.policy not in (config.policy.build_spec(), _build_version_2_policy(config.policy)):
        sections.append("policy")
    parent = spec.reuse.sources[0] if spec.reuse else None
    if config.reuse_from != (parent and parent.campaign):
        sections.append("reuse_from")
    if spec.reuse and config.list_rerun_rules() != spec.reuse.list_own_rules():
        sections.append("rerun")
    if spec.reuse and config.pipeline.get_reuse_versions() != spec.reuse.reuse_versions:
        sections.append("reuse_versions")
    if spec.succession_keys:
        keys = asdict(build_succession_keys(config))
        sections += [key for key, value in asdict(spec.succession_keys).items() if keys[key] != value]
    elif not sections:
        sections += await list_contradicted_keys(client, config, Ancestor(records, PlanExpander(plan)))
    return sections


def _build_version_2_policy(policy: Policy) -> PolicySpec:
    """Return what a campaign that was submitted under cluster version 2 or earlier stores for `policy`."""
    if policy.max_excluded_fraction is None:
        policy = replace(policy, max_excluded_fraction=0.1 if policy.on_exhausted == "exclude" else 1.0)
    return policy.build_spec()


def _compare_plans(submitted: Plan, config: CampaignConfig) -> list[str]:
    """Compare values, because the digest of an earlier format version would always differ."""
    survey = load_campaign_survey(config)  # The margin's shape can affect the shards.
    camera = dataclasses.replace(survey.camera, has_rounded_margin=submitted.camera.has_rounded_margin)
    base = submitted.shards if config.reuse_from else None
    plan = decode_plan(encode_plan(plan_survey(survey._replace(camera=camera), config, base)))
    has_other_margin = plan.camera.margin != submitted.camera.margin
    # `[camera]` sets neither `max_aspect_ratio` nor `margin`.
    camera = dataclasses.replace(
        plan.camera, max_aspect_ratio=submitted.camera.max_aspect_ratio, margin=submitted.camera.margin
    )
    plan = dataclasses.replace(plan, camera=camera)

    def is_changed(*names: str) -> bool:
        return not all(_is_equal(getattr(plan, name), getattr(submitted, name)) for name in names)

    changes = {
        "exposures": is_changed("exposures", "rows") and not is_changed("cone"),
        "camera": is_changed("camera"),
    }
    # The shards also depend on the exposures and the camera.
    sky_keys = ("patch_order", "cone", "catalog_margin_arcsec", "catalog_partition_mib")
    changes["sky"] = is_changed(*sky_keys) or (is_changed("shards") and not any(changes.values()))
    changes["sky"] |= has_other_margin
    return [section for section in changes if changes[section]]


def _is_equal(first: Any, second: Any) -> bool:
    if dataclasses.is_dataclass(first) and dataclasses.is_dataclass(second):
        names = (field.name for field in dataclasses.fields(first))
        return all(_is_equal(getattr(first, name), getattr(second, name)) for name in names)
    if isinstance(first, np.ndarray) and isinstance(second, np.ndarray):
        return first.dtype == second.dtype and first.tobytes() == second.tobytes()  # NaN equals itself.
    return type(first) is type(second) and bool(first == second)
