"""Replaces the tracer. Each job reads one file, whose contents `describe_environment` gives."""

import hashlib

from skyledger.pipeline.loader import build_stage_context
from skyledger.software.records import build_record
from skyledger.worker.observers import Verdict
from tests.simulation.loop import get_current_process

SOFTWARE_DIRECTORY = "/opt/"


def list_software_replacements(behavior):
    def hash_software(path):
        text = behavior.describe_environment(
            get_current_process().name, path.removeprefix(SOFTWARE_DIRECTORY)
        )
        return hashlib.sha256(text.encode()).hexdigest()

    class SimulatedObserver:
        unobserved_cause = ""

        def __init__(self, pipeline, stage_name, directory, variable_key):
            self._path = SOFTWARE_DIRECTORY + stage_name
            self.context = build_stage_context(pipeline.spec, stage_name, directory, {}, variable_key)
            self._facts = self.context.declared_facts
            self._verdicts = {}

        def has_evidence(self, _layers):
            return True

        def check_attempt(self, _layers):
            if (digest := hash_software(self._path)) not in self._verdicts:
                self._verdicts[digest] = Verdict(
                    build_record(self._facts | {("content", self._path): digest})
                )
            return self._verdicts[digest]

        def verify_own_files(self, _record):
            pass

    return {
        "skyledger.worker.observers.StageObserver": SimulatedObserver,
        "skyledger.worker.record_checks.build_job_environment": lambda *_: {},
        "skyledger.software.reuse.evaluate_fact": lambda _aspect, path, *_: hash_software(path),
    }
