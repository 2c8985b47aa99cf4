"""The path arguments of ``put``, ``get`` and ``copy``."""

import errno
import math
import os
import posixpath
from collections import defaultdict
from contextlib import suppress
from glob import has_magic
from typing import Any

from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import other_paths, stringify_path


class LocalPaths:
    """The methods of an asynchronous file system that ``pair_paths`` needs, for local files."""

    _strip_protocol = LocalFileSystem._strip_protocol

    async def _isdir(self, path: str) -> bool:
        return os.path.isdir(path)

    async def _lexists(self, path: str) -> bool:
        return os.path.lexists(path)

    async def _expand_path(self, argument: Any, recursive: bool, maxdepth: int | None) -> list[str]:
        filesystem, paths = LocalFileSystem(), set()
        for path in map(self._strip_protocol, to_path_list(argument)):
            if await is_pattern(self, path):
                with suppress(FileNotFoundError):
                    paths.update(filesystem.expand_path(path, recursive, maxdepth))
            else:
                paths.update([path], filesystem.find(path, maxdepth, withdirs=True) if recursive else ())
        if not paths:
            raise FileNotFoundError(errno.ENOENT, "Nothing matches", argument)
        return sorted(paths)

    async def list_entered_directories(self, argument: Any, maxdepth: int) -> set[str]:
        """Return the directories whose entries a recursive ``_expand_path`` with ``maxdepth`` selects."""
        paths = list(map(self._strip_protocol, to_path_list(argument)))
        with suppress(FileNotFoundError):
            paths += await self._expand_path(argument, True, maxdepth - 1) if maxdepth > 1 else []
        return set(filter(os.path.isdir, paths))


def is_single_path(argument: Any) -> bool:
    return isinstance(argument, str | os.PathLike)


def to_path_list(argument: Any) -> list[Any]:
    return [argument] if is_single_path(argument) else list(argument)


def normalize_argument(argument: Any) -> Any:
    """Return a ``str`` for a path, and a ``list`` of them for any other iterable."""
    if is_single_path(argument):
        return stringify_path(argument)
    return [stringify_path(element) for element in argument]


async def is_pattern(filesystem: Any, path: str) -> bool:
    return has_magic(path) and not await filesystem._lexists(path)


async def pair_paths(
    source_fs: Any, source: Any, destination_fs: Any, destination: Any, recursive: bool, maxdepth: int | None
) -> tuple[list[str], list[str]]:
    """Return each path that ``source`` selects, and its destination, as two lists, which fsspec takes literally.

    These are fsspec's rules for a ``str`` and a ``list``, except that an existing name is no pattern, that a final
    ``..`` selects entries like a final slash, and that two files of a list cannot get one destination. As in fsspec,
    a ``Path`` of a file is a list of one, so that it goes into ``destination``. Unlike in fsspec, ``maxdepth`` does
    not change the destination of a directory's files.
    """
    if isinstance(source, os.PathLike):
        path = source_fs._strip_protocol(stringify_path(source))
        if not await is_pattern(source_fs, path) and not await source_fs._isdir(path):
            source = [source]
    source, destination = normalize_argument(source), normalize_argument(destination)
    if isinstance(source, list) and isinstance(destination, list):
        return source, destination
    if maxdepth is not None and maxdepth < 1:
        raise ValueError(f"maxdepth is {maxdepth}, expected at least 1")
    paths = expanded_paths = await source_fs._expand_path(source, recursive, maxdepth)
    if isinstance(source, list):
        await check_distinct_names(source_fs, paths, destination)
        return paths, other_paths(paths, destination_fs._strip_protocol(destination), flatten=True)
    if not recursive or maxdepth is not None:
        paths = [path for path in paths if not await source_fs._isdir(path)]
    if not paths:
        return [], []
    if isinstance(destination, list):
        return paths, other_paths(paths, [destination_fs._strip_protocol(path) for path in destination])
    destination_path = destination_fs._strip_protocol(destination)
    if await is_pattern(source_fs, source_fs._strip_protocol(source)):
        return paths, other_paths(paths, destination_path, exists=len(paths) == 1)
    if posixpath.basename(source) in ("", ".", ".."):
        keeps_name = False
    else:
        keeps_name = destination.endswith("/") or await destination_fs._isdir(destination_path)
    # other_paths replaces the common prefix, which is source only if the directories are included.
    copies = dict(zip(expanded_paths, other_paths(expanded_paths, destination_path, exists=keeps_name), strict=True))
    return paths, [copies[path] for path in paths]


async def check_distinct_names(filesystem: Any, sources: list[str], destination: str) -> None:
    sources_by_name = defaultdict(list)
    for source in sources:
        sources_by_name[posixpath.basename(source)].append(source)
    for paths in sources_by_name.values():
        files = [path for path in paths if len(paths) > 1 and not await filesystem._isdir(path)]
        if len(files) > 1:
            message = f"{files[0]!r} and {files[1]!r} would get the same name in"
            raise FileExistsError(errno.EEXIST, message, destination)


def order_parents_first(sources: list[str], destinations: list[str]) -> list[tuple[list[str], list[str]]]:
    """Split the pairs into batches: the directories that contain a destination, by depth, and last all others.

    A directory whose entry arrived before it would be created implicitly, with mode 1777.
    """
    parents = set(map(posixpath.dirname, destinations))
    batches: dict[float, tuple[list[str], list[str]]] = {math.inf: ([], [])}
    for source, destination in zip(sources, destinations, strict=True):
        depth = destination.count("/") if destination in parents else math.inf
        batch_sources, batch_destinations = batches.setdefault(depth, ([], []))
        batch_sources.append(source)
        batch_destinations.append(destination)
    return [batches[depth] for depth in sorted(batches)]
