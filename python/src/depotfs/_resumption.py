"""Lets a repeated recursive call resume, although its first attempt has created the destination.

By fsspec's rule it would go into that directory instead. So a record of the call exists until it has succeeded.
"""

import hashlib
import os
import stat
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

from fsspec.utils import stringify_path

from depotfs._arguments import LocalPaths, Pair, is_single_path, pair_paths
from depotfs._cancellation import run_in_thread
from depotfs._client import to_absolute_path


@asynccontextmanager
async def pair_resumably(
    source_fs: Any, source: Any, destination_fs: Any, destination: Any, recursive: bool, maxdepth: int | None
) -> AsyncIterator[list[Pair]]:
    """Yield the result of ``pair_paths``, as it was for an unfinished call that has created ``destination``."""
    pairs = await pair_paths(source_fs, source, destination_fs, destination, recursive, maxdepth)
    if not (
        recursive
        and is_single_path(source)
        and is_single_path(destination)
        and not stringify_path(source).endswith("/")
        and not stringify_path(destination).endswith("/")
        and [pair.source for pair in pairs] == [source_fs._strip_protocol(source)]
        and await source_fs._isdir(pairs[0].source)
    ):
        yield pairs
        return
    root = destination_fs._strip_protocol(destination)
    identity = [type(source_fs), to_absolute_path(pairs[0].source), type(destination_fs), to_absolute_path(root)]
    cache_directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    record = Path(cache_directory, "depotfs/unfinished-calls", hashlib.sha256(ascii(identity).encode()).hexdigest())
    if pairs[0].destination == root:
        with suppress(OSError):  # a read-only home must not fail the transfer
            record.parent.mkdir(parents=True, exist_ok=True)
            record.touch()
    elif os.path.exists(record) and await is_partial_copy(source_fs, pairs[0].source, destination_fs, root):
        pairs = [Pair(pairs[0].source, root, 0, maxdepth)]
    yield pairs
    with suppress(OSError):
        record.unlink()


async def is_partial_copy(source_fs: Any, source: str, destination_fs: Any, destination: str) -> bool:
    """Return whether ``destination`` is unfinished, or has only copies. The user may have created it anew."""
    if not isinstance(destination_fs, LocalPaths) and await destination_fs._lexists(f"{destination}/!UNFINISHED"):
        return True
    return await list_file_versions(destination_fs, destination) <= await list_file_versions(source_fs, source)


async def list_file_versions(filesystem: Any, root: str) -> set[tuple[str, int, int]]:
    """Return the relative path, size and mtime in seconds of each regular file, except the parts of a download."""
    if not isinstance(filesystem, LocalPaths):
        entries = (await filesystem._find(root, detail=True, skip_unreadable=True)).values()
        files = [(entry["name"], entry["size"], entry["mtime"]) for entry in entries if entry["type"] == "file"]
    else:
        paths = (os.path.join(directory, name) for directory, _, names in os.walk(root) for name in names)
        statuses = await run_in_thread(lambda: [(path, os.lstat(path)) for path in paths])
        files = [(path, status.st_size, status.st_mtime) for path, status in statuses if stat.S_ISREG(status.st_mode)]
    versions = {(path[len(root) :], size, int(mtime)) for path, size, mtime in files}
    return {version for version in versions if "/.depotfs-" not in version[0]}
