"""Tells the tracer which entries of a directory Python's importer has used. It changes no import.

Without it, any new file in a directory of `sys.path` changes a listing, which is safe but ends reuse.
A message is a probe of `/proc/self/skyledger/MESSAGE`:

- `names`, `pth_files` or `distributions`: the aspect of this thread's listings since its previous message.
- `importer`: those listings are no facts, because a `module` message follows for each use.
- `module/DIRECTORY\\nNAME\\nENTRIES`: the entries that the importer's listing has for the module NAME.

A job may start any version of Python, so this file has no annotations and no newer syntax.
"""

# mypy: ignore-errors
import os
import posix
import sys


def _send_message(message):
    try:  # noqa: SIM105
        posix.access("/proc/self/skyledger/" + message, posix.F_OK)
    except ValueError:  # A name with a null byte matches no file.
        pass


def _narrow_listings(function, aspect):
    def call_function(self):
        _send_message("names")
        try:
            return function(self)
        finally:
            _send_message(aspect)

    return call_function


def _patch_metadata(loader):
    """`importlib.metadata` uses only the entries that are distributions."""
    execute_module = loader.exec_module

    def execute_and_patch(module):
        execute_module(module)
        if hasattr(getattr(module, "FastPath", None), "children"):
            module.FastPath.children = _narrow_listings(module.FastPath.children, "distributions")

    loader.exec_module = execute_and_patch


def _patch_importer(machinery):
    find_spec = machinery.FileFinder.find_spec

    def find_and_report(self, fullname, target=None):
        spec = find_spec(self, fullname, target)
        entries, groups = getattr(self, "_skyledger_groups", (None, None))
        if entries is not self._path_cache:
            entries, groups = self._path_cache, {}
            for entry in entries:
                groups.setdefault(entry.partition(".")[0], []).append(entry)
            self._skyledger_groups = entries, groups
        name = fullname.rpartition(".")[2]
        candidates = [
            item for item in groups.get(name, ()) if item == name or item.endswith(_MODULE_SUFFIXES)
        ]
        _send_message("module/" + "\n".join((self.path, name, "/".join(candidates))))
        if fullname in ("importlib.metadata", "importlib_metadata") and spec and spec.loader:
            _patch_metadata(spec.loader)
        return spec

    machinery.FileFinder._fill_cache = _narrow_listings(machinery.FileFinder._fill_cache, "importer")
    machinery.FileFinder.find_spec = find_and_report
    # The interpreter's start used its listings for the modules that it has loaded, and to find `.pth` files.
    _send_message("pth_files")
    for name, module in list(sys.modules.items()):
        if getattr(getattr(module, "__spec__", None), "has_location", False) and name != __name__:
            parent = sys.modules.get(name.rpartition(".")[0])
            machinery.PathFinder.find_spec(name, getattr(parent, "__path__", None))


def _import_shadowed_module():
    """Run the `sitecustomize` that this one hides, under its own name."""
    this_module = sys.modules.pop(__name__)
    try:
        __import__(__name__)
    except ImportError as error:
        if getattr(error, "name", __name__) != __name__:
            raise
    finally:
        sys.modules.setdefault(__name__, this_module)


def _remove_directory(directory):
    """Undo `inject_import_hook`."""
    sys.path[:] = [item for item in sys.path if item != directory]
    search_path = os.environ.get("PYTHONPATH", "")
    if search_path == directory:
        del os.environ["PYTHONPATH"]
    elif search_path.startswith(directory):
        os.environ["PYTHONPATH"] = search_path[len(directory) + 1 :]


_MODULE_SUFFIXES = (".py", ".pyc", ".so")
_remove_directory(__file__.rpartition("/")[0])
_machinery = sys.modules.get("_frozen_importlib_external")
if hasattr(getattr(_machinery, "FileFinder", None), "_fill_cache"):
    _patch_importer(_machinery)
_import_shadowed_module()
