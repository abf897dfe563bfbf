"""What `submit`, `pipeline update` and `run` say about stages that no tracer will observe (R18)."""

from collections.abc import Iterator

from skyledger.specs.pipeline import PipelineSpec


def describe_unobserved_stages(pipeline: PipelineSpec, *, refuses_release: bool = True) -> Iterator[str]:
    for name, stage in pipeline.stages.items():
        if not (stage.is_observable or stage.is_builtin or stage.environment):
            cause = "in_worker = true" if stage.in_worker else "observe = false"
            effect = "the release will be refused" if refuses_release else "the release will record that"
            yield (
                f"pipeline.{name} runs unobserved because of {cause}, so {effect}, and no successor will "
                "reuse its results; state its software with the key `environment`"
            )
