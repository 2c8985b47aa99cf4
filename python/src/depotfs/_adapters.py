"""Corrects classes of fsspec and zarr whose calls do not say what they mean. Only the stack shows the caller."""

import functools
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import takewhile
from pathlib import Path
from typing import Any

import fsspec.generic
from fsspec.implementations.local import LocalFileSystem

from depotfs._local import get_upload_permissions
from depotfs._unwinding import get_package_name, get_propagating_error, is_library_exit, list_frames

ABSENT_KEY_ERRORS = (FileNotFoundError, IsADirectoryError, NotADirectoryError)

is_mapper_call: ContextVar[bool] = ContextVar("depotfs_is_mapper_call", default=False)
rsync_source_roots: ContextVar[tuple[Path, ...]] = ContextVar("depotfs_rsync_source_roots", default=())


def detect_mapper(method: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap a blocking method that takes patterns. ``FSMap`` passes its keys to it, which are never patterns."""

    @functools.wraps(method)
    def call_method(*args: Any, **kwargs: Any) -> Any:
        with record_caller():
            return method(*args, **kwargs)

    return call_method


@contextmanager
def record_caller() -> Iterator[None]:
    """Set ``is_mapper_call``. A closure that named a context variable could not be pickled for a worker."""
    frames = takewhile(lambda frame: get_package_name(frame) in ("contextlib", "depotfs", "fsspec"), list_frames())
    token = is_mapper_call.set(any(frame.f_globals["__name__"] == "fsspec.mapping" for frame in frames))
    try:
        yield
    finally:
        is_mapper_call.reset(token)


def detect_opened_matches(glob: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap ``glob``. ``fsspec.open_files`` and dask call it from ``fsspec.core``, and read the result as a whole."""

    @functools.wraps(glob)
    def call_glob(*args: Any, **kwargs: Any) -> Any:
        frames = takewhile(lambda frame: get_package_name(frame) in ("depotfs", "fsspec"), list_frames())
        if any(frame.f_globals["__name__"] == "fsspec.core" for frame in frames):
            kwargs["if_finished"] = True
        return glob(*args, **kwargs)

    return call_glob


def report_generic_copy_errors(filesystem_class: type) -> None:
    """Make ``fsspec.generic`` raise the first error of a copy from or to ``filesystem_class``, after the other files.

    Its ``rsync`` would ignore every error, and no method of a file system can prevent that.
    """
    copy_files = fsspec.generic.copy_file_op

    @functools.wraps(copy_files)
    async def call_copy(*args: Any, **kwargs: Any) -> Any:
        if kwargs.get("on_error") == "ignore" and any(isinstance(argument, filesystem_class) for argument in args):
            kwargs["on_error"] = "raise"
        return await copy_files(*args, **kwargs)

    fsspec.generic.copy_file_op = call_copy


def keep_generic_uploads_private(filesystem_class: type) -> None:
    """Give the temporary file, through which ``fsspec.generic`` uploads a local file, the permissions of that file."""
    copy_file, copy_files = fsspec.generic._copy_file_op, fsspec.generic.GenericFileSystem.cp

    @functools.wraps(copy_files)
    def record_source_root(*args: Any, **kwargs: Any) -> Any:
        caller = sys._getframe(1)
        if caller.f_code is not fsspec.generic.rsync.__code__:
            return copy_files(*args, **kwargs)
        # The source directory is itself saved, so that its mode counts, if the destination has its name.
        source = Path(LocalFileSystem._strip_protocol(caller.f_locals["source"]))
        source_name = source.resolve().name if source.name == ".." else source.name
        is_source_saved = source_name == Path(caller.f_locals["destination"]).name
        token = rsync_source_roots.set((source.parent if is_source_saved else source,))
        try:
            return copy_files(*args, **kwargs)
        finally:
            rsync_source_roots.reset(token)

    @functools.wraps(copy_file)
    async def call_copy(fs1: Any, url1: str, fs2: Any, url2: str, local: str, *args: Any, **kwargs: Any) -> Any:
        if isinstance(fs1, LocalFileSystem) and isinstance(fs2, filesystem_class):
            source = fs1._strip_protocol(url1)
            Path(local).touch()
            Path(local).chmod(get_upload_permissions(source, rsync_source_roots.get()))
        return await copy_file(fs1, url1, fs2, url2, local, *args, **kwargs)

    fsspec.generic._copy_file_op, fsspec.generic.GenericFileSystem.cp = call_copy, record_source_root


def convert_errors_for_zarr_2(cat: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap ``cat``. zarr 2, which calls it through ``FSMap``, reads a chunk as its fill value after any ``OSError``."""

    def check_result(result: object) -> None:
        if isinstance(result, OSError) and not isinstance(result, ABSENT_KEY_ERRORS):
            raise RuntimeError(f"depotfs cannot read a key of the zarr store: {result}") from result

    @functools.wraps(cat)
    def call_cat(*args: Any, **kwargs: Any) -> Any:
        if all(frame.f_globals.get("__name__") != "zarr.storage" for frame in list_frames()):
            return cat(*args, **kwargs)
        try:
            contents = cat(*args, **kwargs)
        except OSError as error:
            check_result(error)
            raise
        for content in contents.values() if isinstance(contents, dict) else ():
            check_result(content)
        return contents

    return call_cat


def discard_failed_cache_files(put: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap ``put``, with which ``simplecache::`` uploads a file at the end of its ``with`` block, even a failed one."""

    @functools.wraps(put)
    def call_put(*args: Any, **kwargs: Any) -> Any:
        error = get_propagating_error()
        if error is not None and is_library_exit(error) and (files := find_cache_files()):
            for file in files:
                file.discard()  # the cache would answer reads with it
                error.add_note(f"depotfs has not saved {file.path!r}, because of this exception")
            raise error
        return put(*args, **kwargs)

    return call_put


def find_cache_files() -> list[Any]:
    """Return the files of ``simplecache::`` that the caller is closing."""
    for frame in list_frames():
        if frame.f_globals.get("__name__") == "fsspec.implementations.cached":
            if frame.f_code.co_qualname == "LocalTempFile.close":
                return [frame.f_locals["self"]]
            if frame.f_code.co_name == "commit_many":
                return list(frame.f_locals["open_files"])
    return []
