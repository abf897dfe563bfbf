"""Translates the paths of a process with its own mounts or root into those of its worker.

`environment` stands for a container's image, but not for the worker's files that it mounts. Nothing here may
call `stat` in an image: the FUSE server that has to answer is a tracee, and may be waiting for the tracer.
"""

import errno
import os
import re
from collections.abc import Callable

from skyledger.software.exclusions import KERNEL_PATH
from skyledger.software.system_calls import MAX_LINK_COUNT
from skyledger.system.mounts import Mount, list_mounts
from skyledger.system.procfs import read_proc_file

IMAGE_PREFIX = "/proc/self/skyledger-image"  # Nothing exists under it, and nothing is a fact.
_DELETED_SUFFIX = " (deleted)"


class _MountTree:
    def __init__(self, pid: int) -> None:
        self.mounts = {mount.identifier: mount for mount in list_mounts(pid)}
        self._children: dict[int | None, list[Mount]] = {}
        for mount in sorted(self.mounts.values(), key=lambda item: len(item.mount_point)):
            has_parent = self.mounts.get(mount.parent_identifier, mount) is not mount
            self._children.setdefault(mount.parent_identifier if has_parent else None, []).append(mount)

    def list_mounts_above(self, path: str) -> list[Mount]:
        """The last one has `path`. A mount hides its parent's other mounts under it."""
        mounts: list[Mount] = []
        while True:
            children = self._children.get(mounts[-1].identifier if mounts else None, ())
            if not (child := next((item for item in children if _is_under(path, item.mount_point)), None)):
                return mounts
            mounts.append(child)


class Container:
    """It is valid until a process changes a mount. Each `pid` is in it. The methods raise `OSError`."""

    def __init__(self, pid: int, on_link: Callable[[str], None]) -> None:
        self._on_link = on_link
        self._root = os.readlink(f"/proc/{pid}/root").rstrip("/")  # A prefix of the links in /proc.
        self._root_mount_identifier = _read_mount_identifier(f"/proc/{pid}/root")
        self._tree, self._worker_tree = _MountTree(pid), _MountTree(os.getpid())
        self._sources: dict[Mount, str | None] = {}

    def translate_path(self, pid: int, path: str, directory_link: str, follows_link: bool) -> str:
        """`path` starts at `directory_link` in /proc. Its symbolic links have the container's meaning."""
        if (current := self._find_inner_path(directory_link)) is None:
            return f"{self.translate_link(directory_link)}/{path}"
        names, link_count = _split_reversed(path), 0
        while names:
            if (name := names.pop()) == "..":
                current = current.rpartition("/")[0]
            elif KERNEL_PATH.match(candidate := f"{current}/{name}") and candidate != "/dev":
                return "/".join([candidate, *reversed(names)])
            elif (names or follows_link) and (target := self._read_link(pid, candidate)):
                self._on_link(link_path := self._map_path(candidate))
                if (link_count := link_count + 1) > MAX_LINK_COUNT:
                    return link_path
                names += _split_reversed(target)
                current = "" if target.startswith("/") else current
            elif ".." in names and not self._may_be_directory(candidate):  # The call fails here.
                return self._map_path(candidate)
            else:
                current = candidate
        return self._map_path(current)

    def translate_link(self, link: str) -> str:
        """Return the target of a link in /proc, which a process may have opened before it entered."""
        if (inner_path := self._find_inner_path(link)) is not None:
            return self._map_path(inner_path)
        path = os.readlink(link)
        if path.startswith("/") and not path.endswith(_DELETED_SUFFIX) and not os.path.samefile(link, path):
            raise OSError(errno.EXDEV, "the job used a file outside its container and the worker's mounts")
        return path

    def translate_mapped_path(self, path: str) -> str:
        return self._map_path(path.removeprefix(self._root))

    def _find_inner_path(self, link: str) -> str | None:
        """The root's path is empty."""
        path, identifier = os.readlink(link), _read_mount_identifier(link)
        is_inside = identifier in self._tree.mounts or identifier == self._root_mount_identifier
        return path[len(self._root) :].rstrip("/") if is_inside and _is_under(path, self._root) else None

    def _read_link(self, pid: int, path: str) -> str:
        """Return "" for any other file, and in an image that a FUSE server may be behind."""
        if (readable_path := self._map_path(path)).startswith(IMAGE_PREFIX):
            if any(self._may_need_server(mount) for mount in self._tree.list_mounts_above(path)):
                return ""
            readable_path = f"/proc/{pid}/root{path}"
        return os.readlink(readable_path) if os.path.islink(readable_path) else ""

    def _may_need_server(self, mount: Mount) -> bool:
        return mount.filesystem_type.startswith(("fuse", "overlay")) and self._get_source(mount) is None

    def _may_be_directory(self, path: str) -> bool:
        return (worker_path := self._map_path(path)).startswith(IMAGE_PREFIX) or os.path.isdir(worker_path)

    def _map_path(self, path: str) -> str:
        if KERNEL_PATH.match(path):
            return path
        if not (mounts := self._tree.list_mounts_above(path)):  # A `chroot` needs no mount point.
            if not os.path.isdir(self._root):
                raise OSError(errno.EXDEV, "the root of the job's container is not among the worker's mounts")
            return self._root + path
        if (source := self._get_source(mounts[-1])) is None:
            return IMAGE_PREFIX + path
        return source + path[len(mounts[-1].mount_point) :] or "/"

    def _get_source(self, mount: Mount) -> str | None:
        """Return the worker's path for the mount point, or None if the worker has no such filesystem."""
        if mount not in self._sources:
            candidates = {
                item.mount_point + mount.root[len(item.root) :]: item
                for item in self._worker_tree.mounts.values()
                if item.device == mount.device and _is_under(mount.root, item.root)
            }
            paths = [
                path
                for path, item in candidates.items()
                if self._worker_tree.list_mounts_above(path)[-1:] == [item]
            ]
            if candidates and not paths:
                raise OSError(errno.EXDEV, "the job's container has a path that the worker cannot reach")
            self._sources[mount] = min(paths, key=lambda path: path != mount.mount_point, default=None)
        return self._sources[mount]


class ContainerTable:
    def __init__(self, on_link: Callable[[str], None]) -> None:
        """`on_link` gets each symbolic link that a translation follows."""
        self._on_link = on_link
        self._containers: dict[object, Container] | None = None  # None until the first mount.
        self._worker_key: object = None

    def note_mount_change(self) -> None:
        self._containers, self._worker_key = {}, _read_key(os.getpid())

    def find_container(self, pid: int) -> Container | None:
        """Raises `OSError`."""
        if self._containers is None or (key := _read_key(pid)) == self._worker_key:
            return None
        if key not in self._containers:
            self._containers[key] = Container(pid, self._on_link)
        return self._containers[key]


def _read_key(pid: int) -> object:
    """A mount belongs to one namespace."""
    return _read_mount_identifier(link := f"/proc/{pid}/root"), os.readlink(link)


def _read_mount_identifier(link: str) -> int:
    """`O_PATH` asks no filesystem."""
    descriptor = os.open(link, os.O_PATH)
    try:
        return int(re.findall(rb"mnt_id:\s*(\d+)", read_proc_file(f"/proc/self/fdinfo/{descriptor}"))[0])
    finally:
        os.close(descriptor)


def _split_reversed(path: str) -> list[str]:
    return [name for name in reversed(path.split("/")) if name not in ("", ".")]


def _is_under(path: str, directory: str) -> bool:
    return f"{path}/".startswith(f"{directory}/")
