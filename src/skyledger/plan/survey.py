"""Resolves `[exposures]` and `[camera]` to an exposure table and a camera."""

from collections.abc import Mapping
from pathlib import Path

from skyledger.config.campaign import CameraConfig, CampaignConfig, ExposuresConfig
from skyledger.config.pipeline import resolve_pipeline
from skyledger.plan.rows import ExposureRows
from skyledger.plan.synthetic import generate_exposures
from skyledger.plan.tables.camera_table import load_camera
from skyledger.plan.tables.exposure_table import Survey, read_exposure_table
from skyledger.plan.tables.stage_keys import NO_KEYED_STAGES, KeyedStages, find_keyed_stages


def load_campaign_survey(config: CampaignConfig) -> Survey:
    return load_survey(
        config.exposures,
        config.camera,
        config.shares,
        has_synthetic_pipeline=config.pipeline.synthetic is not None,
        input_margin_arcsec=config.sky.input_margin_arcsec,
        keyed_stages=find_keyed_stages(resolve_pipeline(config.pipeline)),
    )


def load_survey(
    config: ExposuresConfig,
    camera_config: CameraConfig,
    shares: Mapping[str, float],
    *,
    has_synthetic_pipeline: bool = False,
    input_margin_arcsec: float = 0,
    keyed_stages: KeyedStages = NO_KEYED_STAGES,
) -> Survey:
    if config.synthetic is not None:
        survey = Survey(
            generate_exposures(config.synthetic), load_camera(camera_config), ExposureRows(), None
        )
    else:
        assert config.path is not None
        survey = read_exposure_table(
            Path(config.path),
            config,
            camera_config,
            shares,
            has_synthetic_pipeline,
            input_margin_arcsec,
            keyed_stages,
        )
    if isinstance(config.readable_at, tuple):
        sites = [tuple(sorted(set(config.readable_at)))] * len(survey.exposures)
        survey = survey._replace(exposures=survey.exposures.restrict_sites(sites))
    return survey
