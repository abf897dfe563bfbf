"""A campaign's real files, random edits of them, and the result that each job should then have.

Each job returns all that it can observe, so any stale result differs from the expected one.
"""

import json
import shutil
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

STAGES = ("image", "patch")
BANDS = ("g", "r")
STYLES = ("function", "function with timeout", "async function", "script", "module")
# Each stage has its own file for each of these. Neither digests nor workers can see "undeclared".
PARTS = ("code", "helper", "library", "library_data", "program", "file", "directory", "config", "undeclared")

STAGE_SOURCE = """
import json, subprocess, sys
from pathlib import Path
import STAGE_library
HELPER
ROOT = Path(ROOT_PATH)

def read_text(path):
    return (ROOT / path).read_text()

def observe_job(job, config):
    files = {
        "code": CODE_VALUE,
        "helper": helper_value,
        "library": STAGE_library.VALUE,
        "library_data": Path(STAGE_library.__file__).with_name("table.txt").read_text(),
        "program": subprocess.check_output(["STAGE-program"], text=True),
        "file": read_text("pipeline/STAGE.txt"),
        "directory": max(path.stem for path in (ROOT / "pipeline/STAGE-tables").iterdir()),
        "config": config,
        "undeclared": read_text("data/" + "STAGE-undeclared"),
        "common": read_text("pipeline/common.txt"),
    }
    result = {"files": files, "parameters": json.dumps(dict(job["parameters"]))}
    result["external"] = [read_text(path) for path in job["external_inputs"].values()]
    if "row" in job:
        mask = read_text(f"data/mask-{job['exposure_id']}")
        return result | {"row": json.dumps(dict(job["row"])), "mask": mask}
    return result | {"inputs": job["inputs"]}

def run(job):
    names = ("parameters", "external_inputs", "row", "exposure_id")
    values = {name: getattr(job, name) for name in names if hasattr(job, name)}
    if "row" in values:
        return {"image": json.dumps(observe_job(values, None)).encode()}
    values["inputs"] = {image.exposure_id: json.loads(bytes(image.read("image"))) for image in job.inputs}
    return {"coadd": json.dumps(observe_job(values, None)).encode()}

async def run_async(job):
    return run(job)

if __name__ == "__main__":
    job = json.loads(read_text(sys.argv[1]))
    paths = {item["exposure_id"]: item["paths"]["image"] for item in job.get("inputs", [])}
    job["inputs"] = {visit: json.loads(read_text(path)) for visit, path in paths.items()}
    Path(sys.argv[3]).write_text(json.dumps(observe_job(job, read_text(sys.argv[2]))))
"""


def build_command(stage, style):
    program = ["-m", f"{stage}_library.tool"] if style == "module" else [f"{{pipeline}}/{stage}_stage.py"]
    name, output = ("band", "image") if stage == "image" else ("order", "coadd")
    config = f"{{pipeline}}/{stage}-config/{{{name}}}.cfg"
    return ["{python}", *program, "{job_file}", config, f"{{output.{output}}}"]


def list_allowed_pipelines():
    commands = [build_command(stage, style) for stage in STAGES for style in ("script", "module")]
    return [*(f"{stage}_stage" for stage in STAGES), *commands]


@dataclass
class Stage:
    style: str
    external_names: list[str]
    values: dict[str, str] = field(default_factory=lambda: dict.fromkeys(PARTS, "0"))
    parameters: dict = field(default_factory=lambda: {"gain": 1, "steps": {"bias": 1, "flat": 2}})

    def get_visible_values(self):
        hidden = (
            {"config": None}
            if "function" in self.style
            else {"helper": None}
            if self.style == "module"
            else {}
        )
        return self.values | hidden


@dataclass
class Survey:
    root: Path
    stages: dict[str, Stage]
    version: int = 1
    common: str = "0"
    columns: list[str] = field(default_factory=lambda: ["visit", "ra", "dec", "band", "seeing", "airmass"])
    rows: dict[int, dict] = field(default_factory=dict)
    data: dict[str, str] = field(
        default_factory=lambda: dict.fromkeys(["flat-g", "flat-r", "reference"], "0")
    )

    @classmethod
    def create_survey(cls, root: Path, random: Random):
        image, patch = (
            Stage(random.choice(STYLES), ["raw", "flat"]),
            Stage(random.choice(STYLES), ["reference"]),
        )
        survey = cls(root, {"image": image, "patch": patch})
        for _ in range(4):
            survey.add_exposure(random)
        return survey

    def add_exposure(self, random, visit=None):
        visit = visit or random.choice(sorted(set(range(1, 30)) - self.rows.keys()))
        position = {"ra": 150.0 + random.randrange(4) / 8, "dec": 2.0}
        self.rows[visit] = {
            "visit": visit,
            **position,
            "band": random.choice(BANDS),
            "seeing": 1,
            "airmass": 1,
        }
        self.data.setdefault(f"raw-{visit}", "0")
        self.data.setdefault(f"mask-{visit}", "0")

    def apply_edit(self, random) -> tuple[str, list[dict]]:
        """Return a description, and the `rerun` tables that the manual requires for the edit."""
        name, visit = random.choice(STAGES), random.choice(sorted(self.rows))
        stage, rules = self.stages[name], []

        def draw_other(value, choices=("0", "1", "2")):  # Few choices make later edits revert earlier ones.
            return random.choice([item for item in choices if repr(item) != repr(value)])

        kinds = ("common", "version", "style", "parameter", "parameter order", "columns", "external order")
        # These edits leave most results reusable, so they test the most.
        small_kinds = ("undeclared", "mask", "mask", "external", "row", "band", "addition", "veto")
        match kind := random.choice([*PARTS, *kinds, *small_kinds * 2]):
            case "undeclared" | "version":
                self.version += 1
                if kind == "undeclared":
                    stage.values[kind] = draw_other(stage.values[kind])
            case "common":
                self.common = draw_other(self.common)
            case "style":
                stage.style = draw_other(stage.style, STYLES)
            case "parameter":
                stage.parameters["gain"] = draw_other(stage.parameters["gain"], (1, 1.0, True, 2))
            case "parameter order":
                table = random.choice([stage.parameters, stage.parameters["steps"]])
                key = next(iter(table))
                table[key] = table.pop(key)
            case "external":
                name = random.choice([f"raw-{visit}", "flat-g", "flat-r", "reference"])
                self.data[name] = draw_other(self.data[name])
            case "external order":
                self.stages["image"].external_names.reverse()
            case "mask":
                self.data[f"mask-{visit}"] = draw_other(self.data[f"mask-{visit}"])
                rules.append({"exposure": visit})
            case "row":
                self.rows[visit]["seeing"] = draw_other(self.rows[visit]["seeing"], (1, 2))
            case "band":
                self.rows[visit]["band"] = draw_other(self.rows[visit]["band"], BANDS)
            case "columns":
                self.columns.reverse()
            case "addition":
                self.add_exposure(random)
            case "veto":
                if len(self.rows) > 2:
                    del self.rows[visit]
            case _:
                stage.values[kind] = draw_other(stage.values[kind])
        return f"{kind} ({name}, exposure {visit})", rules

    def write_files(self):
        """Write in place, and only the files that change, as an operator's editor would."""
        files = {f"data/{name}": text for name, text in self.data.items()}
        rows = [self.columns, *([row[name] for name in self.columns] for row in self.rows.values())]
        files["pipeline/visits.csv"] = "".join(",".join(map(str, row)) + "\n" for row in rows)
        files["pipeline/common.txt"] = self.common
        for name in STAGES:
            files |= self._build_stage_files(name)
        for path in self.root.glob("pipeline/*-tables/*"):
            if str(path.relative_to(self.root)) not in files:
                path.unlink()
        for name, text in files.items():
            (path := self.root / name).parent.mkdir(parents=True, exist_ok=True)
            if not path.exists() or path.read_text() != text:
                path.write_text(text)
                path.chmod(0o755 if name.startswith("bin/") else 0o644)
                if name.startswith("libraries/"):  # Python misses an edit of equal size in the same second.
                    shutil.rmtree(path.with_name("__pycache__"), ignore_errors=True)

    def _build_stage_files(self, name):
        stage = self.stages[name]
        values, source = (
            stage.values,
            STAGE_SOURCE.replace("STAGE", name).replace("ROOT_PATH", repr(str(self.root))),
        )
        source = source.replace("CODE_VALUE", repr(values["code"]))
        tool = source.replace("HELPER", "helper_value = None") if stage.style == "module" else ""
        return {
            f"pipeline/{name}_stage.py": source.replace("HELPER", f"from {name}_helper import helper_value"),
            f"pipeline/{name}_helper.py": f"helper_value = {values['helper']!r}",
            f"pipeline/{name}.txt": values["file"],
            f"libraries/{name}_library/__init__.py": f"VALUE = {values['library']!r}",
            f"libraries/{name}_library/table.txt": values["library_data"],
            f"libraries/{name}_library/tool.py": tool,
            f"bin/{name}-program": f"#!/bin/sh\nprintf {values['program']}\n",
            f"data/{name}-undeclared": values["undeclared"],
            **{f"pipeline/{name}-tables/{index}.txt": "" for index in range(int(values["directory"]) + 1)},
            **{f"pipeline/{name}-config/{key}.cfg": values["config"] for key in (*BANDS, 9)},
        }

    def build_pipeline(self):
        """Return the `[pipeline]` table."""
        paths = {"raw": "raw-{exposure_id}", "flat": "flat-{band}", "reference": "reference"}
        pipeline = {
            "version": str(self.version),
            "files": ["common.txt"],
            "image": {"outputs": ["image"]},
            "patch": {"inputs": ["image"], "outputs": ["coadd"], "publish": ["coadd"]},
        }
        for name, stage in self.stages.items():
            table = pipeline[name]
            if "function" in stage.style:
                table["function"] = f"{name}_stage:run" + "_async" * ("async" in stage.style)
            else:
                table["command"] = build_command(name, stage.style)
            if "timeout" in stage.style:
                table["timeout_s"] = 60
            table["files"], table["parameters"] = [f"{name}.txt", f"{name}-tables"], stage.parameters
            table["external_inputs"] = {
                key: {"path": f"{self.root}/data/{paths[key]}"} for key in stage.external_names
            }
        return pipeline

    def predict_image(self, visit):
        row = {name: self.rows[visit][name] for name in self.columns}
        paths = {"raw": f"raw-{visit}", "flat": f"flat-{row['band']}"}
        external = [self.data[paths[name]] for name in self.stages["image"].external_names]
        own_values = {"external": external, "row": json.dumps(row), "mask": self.data[f"mask-{visit}"]}
        return self._predict_stage("image") | own_values

    def predict_patch(self, visits):
        inputs = {str(visit): self.predict_image(visit) for visit in visits}
        return self._predict_stage("patch") | {"external": [self.data["reference"]], "inputs": inputs}

    def _predict_stage(self, name):
        stage = self.stages[name]
        return {
            "files": stage.get_visible_values() | {"common": self.common},
            "parameters": json.dumps(stage.parameters),
        }
