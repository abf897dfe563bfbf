"""The public job API and the built-in synthetic pipeline."""

from skyledger.pipeline.inputs import InputBatch as InputBatch
from skyledger.pipeline.inputs import PatchInput as PatchInput
from skyledger.pipeline.jobs import BatchResult as BatchResult
from skyledger.pipeline.jobs import ExcludeJob as ExcludeJob
from skyledger.pipeline.jobs import ImageBatch as ImageBatch
from skyledger.pipeline.jobs import ImageJob as ImageJob
from skyledger.pipeline.jobs import PatchBatch as PatchBatch
from skyledger.pipeline.jobs import PatchJob as PatchJob
