"""The path arguments of ``put``, ``get`` and ``copy``."""

import errno
import math
import os
import posixpath
from collections import defaultdict
from dataclasses import dataclass, replace
from glob import has_magic
from typing import Any

from fsspec.core import OpenFile
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import common_prefix, stringify_path


@dataclass(frozen=True)
class Pair:
    """A selected path, and the path of its copy."""

    source: str
    destination: str
    # The number of names at the end of destination that come from source, and not from the caller.
    derived_name_count: int = 0
    # The number of levels below source that are selected. None selects all.
    maxdepth: int | None = None

    def list_parents(self) -> list["Pair"]:
        """Return the directories between the caller's destination and this one."""
        if self.derived_name_count <= 1:
            return []
        parent = Pair(posixpath.dirname(self.source), posixpath.dirname(self.destination), self.derived_name_count - 1)
        return [parent, *parent.list_parents()]


class LocalPaths:
    """The methods of an asynchronous file system that ``pair_paths`` needs, for local files."""

    _strip_protocol = LocalFileSystem._strip_protocol

    async def _isdir(self, path: str) -> bool:
        return os.path.isdir(path)

    async def _exists(self, path: str) -> bool:
        return os.path.exists(path)

    async def _lexists(self, path: str) -> bool:
        return os.path.lexists(path)

    async def _glob(self, pattern: str, maxdepth: int | None, detail: bool) -> Any:
        return LocalFileSystem().glob(pattern, maxdepth, detail=detail)


def is_single_path(argument: Any) -> bool:
    return isinstance(argument, str | os.PathLike)


def to_path_list(argument: Any) -> list[str]:
    return [stringify_path(path) for path in ([argument] if is_single_path(argument) else argument)]


def unwrap_local_file(argument: Any) -> Any:
    """As in fsspec, an ``OpenFile`` stands for its path. That path must mean the same file locally."""
    if not isinstance(argument, OpenFile):
        return argument
    if not isinstance(argument.fs, LocalFileSystem) or argument.compression:
        raise TypeError(f"lpath is {argument!r}, expected a path or an uncompressed local file")
    return argument.path


async def is_pattern(filesystem: Any, path: str) -> bool:
    return has_magic(path) and not await filesystem._lexists(path)


async def find_matches(filesystem: Any, pattern: str, maxdepth: int | None) -> dict[str, bool]:
    """Return whether each match is a directory. Symlinks are followed, and dangling ones are skipped."""
    matches = {}
    for path, entry in (await filesystem._glob(pattern, maxdepth, detail=True)).items():
        if not entry["islink"]:
            matches[path] = entry["type"] == "directory"
        elif await filesystem._exists(path):
            matches[path] = await filesystem._isdir(path)
    if not matches:
        raise FileNotFoundError(errno.ENOENT, "Nothing matches", pattern)
    return matches


async def pair_paths(
    source_fs: Any, source: Any, destination_fs: Any, destination: Any, recursive: bool, maxdepth: int | None
) -> list[Pair]:
    """Return each path that ``source`` selects, without those below another, and its destination.

    These are fsspec's rules, except that an existing name is no pattern, that a final ``..`` selects entries like a
    final slash, and that a directory in a list keeps its tree. As in fsspec, a ``Path`` of a file is a list of one, so
    that it goes into ``destination``. Unlike in fsspec, ``maxdepth`` does not change any destination.
    """
    if maxdepth is not None and maxdepth < 1:
        raise ValueError(f"maxdepth is {maxdepth}, expected at least 1")
    spellings = to_path_list(source)
    paths = list(map(source_fs._strip_protocol, spellings))
    if not is_single_path(destination):
        if is_single_path(source) and await is_pattern(source_fs, paths[0]):
            matches = await find_matches(source_fs, paths[0], maxdepth)
            paths = [path for path, is_directory in matches.items() if not is_directory]
        destinations = map(destination_fs._strip_protocol, to_path_list(destination))
        return [Pair(*pair, maxdepth=0) for pair in zip(paths, destinations, strict=True)]
    root = destination_fs._strip_protocol(destination)
    if not is_single_path(source):
        return await pair_list(source_fs, paths, root, recursive, maxdepth)
    if await is_pattern(source_fs, paths[0]):
        return pair_matches(await find_matches(source_fs, paths[0], maxdepth), root, recursive, maxdepth)
    is_directory = await source_fs._isdir(paths[0])
    if is_directory and not recursive:
        return []
    keeps_name = posixpath.basename(spellings[0]) not in ("", ".", "..") and (
        (isinstance(source, os.PathLike) and not is_directory)
        or stringify_path(destination).endswith("/")
        or await destination_fs._isdir(root)
    )
    return [pair_by_name(paths[0], root, maxdepth) if keeps_name else Pair(paths[0], root, 0, maxdepth)]


def pair_by_name(source: str, directory: str, maxdepth: int | None) -> Pair:
    if (name := posixpath.basename(source)) in ("", ".", ".."):
        return Pair(source, directory, 0, maxdepth)
    return Pair(source, posixpath.join(directory, name), 1, maxdepth)


def pair_matches(matches: dict[str, bool], root: str, recursive: bool, maxdepth: int | None) -> list[Pair]:
    """As in fsspec, ``root`` is the copy of the deepest directory that is, or contains, all that is selected."""
    paths = [path for path, is_directory in matches.items() if recursive or not is_directory]
    if not paths:
        return []
    prefix = common_prefix(paths if matches[paths[0]] else [posixpath.dirname(paths[0]), *paths])
    pairs: dict[str, Pair] = {}  # by source
    for path in sorted(paths):
        names = [name for name in path.removeprefix(prefix).split("/") if name]
        pair = Pair(path, posixpath.join(root, *names), len(names), maxdepth and maxdepth - 1)
        parents = (prefix, *(parent.source for parent in pair.list_parents()))
        if (outer := next((pairs[parent] for parent in parents if parent in pairs), None)) is None:
            pairs[path] = pair
        elif maxdepth and matches[path]:  # it counts from each directory that matches
            depth = len(names) - outer.derived_name_count + maxdepth - 1
            pairs[outer.source] = replace(outer, maxdepth=max(outer.maxdepth or 0, depth))
    return [pair for pair in pairs.values() if pair.maxdepth != 0 or not matches[pair.source]]


async def pair_list(
    filesystem: Any, elements: list[str], root: str, recursive: bool, maxdepth: int | None
) -> list[Pair]:
    pairs: dict[str, Pair] = {}  # by destination
    for element in elements:
        paths, depth = [element], maxdepth
        if await is_pattern(filesystem, element):
            paths, depth = list(await find_matches(filesystem, element, maxdepth)), maxdepth and maxdepth - 1
        for path in paths:
            pair = pair_by_name(path, root, depth if recursive else 0)
            if (other := pairs.setdefault(pair.destination, pair).source) != path:
                raise FileExistsError(errno.EEXIST, f"{other!r} and {path!r} would get the same name in", root)
    return list(pairs.values())


def list_parents(pairs: list[Pair]) -> list[Pair]:
    """Return the parents that are copies too. Created implicitly, they would not get the modes of their sources."""
    return list({parent for pair in pairs for parent in pair.list_parents()})


def order_parents_first(pairs: list[Pair]) -> list[list[Pair]]:
    """Split ``pairs`` into batches: the directories that contain a destination, by depth, and last all others."""
    parents, batches = {posixpath.dirname(pair.destination) for pair in pairs}, defaultdict(list)
    for pair in pairs:
        batches[pair.destination.count("/") if pair.destination in parents else math.inf].append(pair)
    return [batches[depth] for depth in sorted(batches)]
