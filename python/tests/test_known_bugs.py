"""Bugs that README.md lists as known issues. Each test asserts the correct behaviour."""

import asyncio
import gc
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import fsspec
import pytest
import zarr
from fsspec.asyn import AsyncFileSystem
from support import run_depotfs

from depotfs import DepotFileSystem


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a finalizer closes the archive's file")
def test_failed_save_of_a_chained_archive_raises(run_url: str) -> None:
    with ExitStack() as stack:
        stack.enter_context(fsspec.open(f"zip://member::{run_url}/data.zip", "wb", zip={"mode": "w"})).write(b"new")
        DepotFileSystem().pipe_file(f"{run_url}/data.zip/child", b"")  # a file cannot replace a directory
        with pytest.raises(OSError):
            stack.close()
            gc.collect()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a missing name is taken for a pattern")
@pytest.mark.parametrize("method", ["rm", "mv"])
def test_missing_name_with_a_wildcard_selects_no_other_file(run_url: str, file_url: str, method: str) -> None:
    filesystem, destinations = DepotFileSystem(), [f"{run_url}/moved"] if method == "mv" else []
    with suppress(FileNotFoundError):
        getattr(filesystem, method)(f"{run_url}/dat?", *destinations)
    assert filesystem.exists(file_url)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file could have been opened after the exception")
def test_close_of_a_cached_file_in_a_finally_clause_keeps_the_previous_file(file_url: str) -> None:
    output = fsspec.open(f"simplecache::{file_url}", "wb").open()
    with suppress(KeyError):
        try:
            raise KeyError(output.write(b"part"))
        finally:
            output.close()
    assert DepotFileSystem().cat_file(file_url) == b"old"


def close_before_exit(url: str) -> None:
    output = DepotFileSystem().open(url, "wb")
    try:
        raise KeyError(output.write(b"part"))
    except KeyError:
        output.close()
        sys.exit(1)


def close_in_thread(url: str) -> None:
    async def write_part() -> None:
        output = DepotFileSystem().open(url, "wb")
        try:
            raise KeyError(output.write(b"part"))
        finally:
            await asyncio.to_thread(output.close)

    asyncio.run(write_part())


def close_in_cached_transaction(url: str) -> None:
    cache, path = fsspec.url_to_fs(f"simplecache::{url}")
    with cache.transaction, suppress(KeyError), cache.open(path, "wb") as output:
        raise KeyError(output.write(b"part"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the call that saves the file sees no propagating error")
@pytest.mark.parametrize("write_part", [close_before_exit, close_in_thread, close_in_cached_transaction])
def test_close_after_a_failure_keeps_the_previous_file(file_url: str, write_part: Callable[[str], None]) -> None:
    with suppress(KeyError, SystemExit):
        write_part(file_url)
    assert DepotFileSystem().cat_file(file_url) == b"old"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="zarr writes through its own instance and thread")
def test_rollback_discards_the_writes_of_zarr(run_url: str) -> None:
    filesystem = DepotFileSystem()
    with suppress(KeyError), filesystem.transaction:
        zarr.create_array(filesystem.get_mapper(run_url), shape=(1,), dtype="i4")
        raise KeyError
    assert filesystem.find(run_url) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a program that polls a running run makes the same call")
def test_glob_shows_that_a_tree_is_unfinished(run_url: str, tmp_path: Path) -> None:
    (tmp_path / "chk.h5").write_bytes(b"saved")
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    with suppress(OSError):
        assert len(DepotFileSystem().glob(f"{run_url}/*.h5")) > 1


@pytest.mark.xfail(strict=True, raises=OSError, reason="a store with an unsaved array looks the same")
def test_complete_store_below_an_unfinished_run_can_be_listed(run_url: str, tmp_path: Path) -> None:
    zarr.create_group(tmp_path / "cube").create_array("rows", shape=(1,), dtype="i4")[0] = 1
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    assert list(zarr.open_group(f"{run_url}/cube", mode="r").array_keys()) == ["rows"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the isfile that s3fs inherits hides every error")
def test_membership_in_a_mapper_of_s3fs_raises_in_an_outage() -> None:
    """zarr 2 answers ``"rho" in group`` in this way. No response of the gateway can make it raise."""

    class UnreachableFileSystem(AsyncFileSystem):
        async def _info(self, path: str, **_: object) -> None:
            raise RuntimeError(f"the connection was closed during the request for {path}")

    with pytest.raises(RuntimeError):
        _ = "rho/.zarray" in UnreachableFileSystem().get_mapper("runs/store")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the interpreter never runs the file's finalizer")
def test_file_that_is_still_referenced_at_exit_is_saved_or_reported(file_url: str) -> None:
    program = f"""
import fsspec, threading, time
threading.Thread(target=lambda: time.sleep(600), daemon=True).start()
output = fsspec.filesystem("depotfs").open({file_url!r}, "w")
output.write("new")
"""
    errors = subprocess.run([sys.executable, "-c", program], check=True, capture_output=True).stderr
    assert b"has not saved" in errors or DepotFileSystem().cat_file(file_url) == b"new"
