"""Lets a repeated recursive call resume, although its first attempt has created the destination.

By fsspec's rule it would go into that directory instead. So a record of the call exists until it has succeeded.
"""

import hashlib
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

from fsspec.utils import stringify_path

from depotfs._arguments import Pair, is_single_path, pair_paths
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
    elif os.path.exists(record):
        pairs = [Pair(pairs[0].source, root, 0, maxdepth)]
    yield pairs
    with suppress(OSError):
        record.unlink()
