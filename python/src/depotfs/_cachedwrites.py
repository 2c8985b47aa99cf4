"""Applies the rule of ``close`` to the files of ``simplecache::``, which closes one by ``put([file], [path])``."""

import functools
import os
import sys
from typing import Any

from fsspec.implementations.cache_mapper import HashCacheMapper
from fsspec.implementations.cached import SimpleCacheFileSystem, WholeFileCacheFileSystem

from depotfs._arguments import to_path_list
from depotfs._client import TRANSFER_BLOCK_SIZE, Client
from depotfs._writer import make_unclosed_path, raise_unpublished, save_unclosed


def is_cached_file(source: str, path: str) -> bool:
    """With ``same_names=True``, only the instance of the cache knows its files."""
    caches = [*SimpleCacheFileSystem._cache.values(), *WholeFileCacheFileSystem._cache.values()]
    cached_paths = [os.path.join(cache.storage[-1], cache.hash_name(path)) for cache in caches]
    return source in cached_paths or os.path.basename(source) == HashCacheMapper()(path)


def check_cached_files_complete(client: Client, sources: Any, paths: Any) -> None:
    """While an exception is being handled, save the cache's files at unclosed paths, and raise it again.

    The cache does not say when it has opened a file, so every exception counts as newer.
    """
    error = sys.exception()
    if error is None or not (isinstance(sources, str | list) and isinstance(paths, str | list)):
        return
    messages = []
    for source, path in zip(to_path_list(sources), to_path_list(paths), strict=False):
        if is_cached_file(source, path):
            with open(source, "rb") as file:
                chunks = iter(functools.partial(file.read, TRANSFER_BLOCK_SIZE), b"")
                messages.append(save_unclosed(client, path, "wb", make_unclosed_path(path), chunks))
            os.remove(source)  # the cache would answer reads of path with it
    if messages:
        raise_unpublished(error, "\n".join(messages))
