"""The path arguments of ``put``, ``get`` and ``copy``."""

import errno
import os
import posixpath
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from fsspec.utils import stringify_path


def is_single_path(argument: Any) -> bool:
    return isinstance(argument, str | os.PathLike)


def to_path_list(argument: Any) -> list[Any]:
    return [argument] if is_single_path(argument) else list(argument)


def normalize_argument(argument: Any) -> Any:
    """Return a ``str`` or a ``list``. fsspec would flatten the tree of a ``Path``, and sort a tuple of sources."""
    if is_single_path(argument):
        return stringify_path(argument)
    return [stringify_path(element) for element in argument]


def normalize_source(argument: Any) -> Any:
    """A final ``..`` selects that directory's entries, as with ``cp``. fsspec would append it to the destination."""
    source = normalize_argument(argument)
    return source + "/" if isinstance(source, str) and posixpath.basename(source) == ".." else source


async def check_distinct_names(
    sources: Iterable[str], destination: str, is_directory: Callable[[str], Awaitable[bool]]
) -> None:
    """Raise if two files of ``sources`` have one name. fsspec copies all that a list selects into one directory."""
    sources_by_name = defaultdict(list)
    for source in sources:
        sources_by_name[posixpath.basename(source)].append(source)
    for paths in sources_by_name.values():
        files = [path for path in paths if len(paths) > 1 and not await is_directory(path)]
        if len(files) > 1:
            message = f"{files[0]!r} and {files[1]!r} would get the same name in"
            raise FileExistsError(errno.EEXIST, message, destination)
