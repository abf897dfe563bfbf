"""The public job API and the built-in synthetic pipeline."""

from skyledger.pipeline.inputs import InputBatch as InputBatch
from skyledger.pipeline.inputs import JobInput as JobInput
from skyledger.pipeline.jobs import BatchResult as BatchResult
from skyledger.pipeline.jobs import ExcludeJob as ExcludeJob
from skyledger.pipeline.jobs import ExposureBatch as ExposureBatch
from skyledger.pipeline.jobs import ExposureJob as ExposureJob
from skyledger.pipeline.jobs import ImageBatch as ImageBatch
from skyledger.pipeline.jobs import ImageJob as ImageJob
from skyledger.pipeline.jobs import PatchBandJob as PatchBandJob
from skyledger.pipeline.jobs import PatchBatch as PatchBatch
from skyledger.pipeline.jobs import PatchJob as PatchJob
from skyledger.pipeline.jobs import SurveyBatch as SurveyBatch
from skyledger.pipeline.jobs import SurveyJob as SurveyJob

PatchInput = JobInput  # Its name in two-stage pipelines.
