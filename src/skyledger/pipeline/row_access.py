"""Determines which columns of the exposure table an image stage can read."""

import ast
from pathlib import Path

from skyledger.config.command import list_placeholders
from skyledger.pipeline.imports import parse_nodes
from skyledger.pipeline.versions import find_stage_files
from skyledger.specs.pipeline import PipelineSpec

ID_COLUMN = "{exposure_id}"  # Stands for the id column, whose name the pipeline does not state.


def find_accessed_columns(spec: PipelineSpec, directory: Path) -> set[str] | None:
    """Return None if the stage may read any column, such as by passing its job to another function."""
    stage = spec.image
    if stage.command:
        names = {name for argument in stage.command for name in list_placeholders(argument)}
        columns = {name.removeprefix("row.") for name in names if name.startswith("row.")}
        if "exposure_id" in names:
            columns.add(ID_COLUMN)
        return None if "job_file" in names else columns
    module_path = stage.module_name.replace(".", "/")
    function_name = (stage.function or stage.batch_function or "").partition(":")[2]
    for path in find_stage_files(spec, "image", directory.resolve())[0]:
        if str(path).endswith((f"/{module_path}.py", f"/{module_path}/__init__.py")):
            nodes = parse_nodes(path.read_bytes())
            # An assignment or import with the function's name may replace the definition.
            match [node for node in nodes if function_name in map(vars(node).get, ("id", "name", "asname"))]:
                case [
                    ast.FunctionDef(decorator_list=[]) | ast.AsyncFunctionDef(decorator_list=[]) as function
                ]:
                    return _find_literal_keys(function)
    return None


def _find_literal_keys(function: ast.FunctionDef | ast.AsyncFunctionDef) -> set[str] | None:
    if not (parameters := [*function.args.posonlyargs, *function.args.args]):
        return None
    columns, analyzed_nodes = set(), set()
    nodes, job_name = list(ast.walk(function)), parameters[0].arg
    for node in nodes:
        match node:
            case ast.Subscript(ast.Attribute(ast.Name() as job, "row"), ast.Constant(str(column))) | ast.Call(
                ast.Attribute(ast.Attribute(ast.Name() as job, "row"), "get"), [ast.Constant(str(column)), *_]
            ):
                columns.add(column)
                analyzed_nodes.add(job)
            case ast.Attribute(ast.Name() as job, name) if (
                name not in ("row", "select_jobs") and name[0] != "_"
            ):
                analyzed_nodes.add(job)
                if name == "exposure_id":
                    columns.add(ID_COLUMN)
    uses = {node for node in nodes if isinstance(node, ast.Name) and node.id == job_name}
    return columns if uses <= analyzed_nodes else None
