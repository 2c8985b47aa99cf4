"""Bugs that README.md lists as known issues. Each test asserts the correct behaviour."""

import errno
import gc
from contextlib import ExitStack, suppress
from pathlib import Path

import fsspec
import fsspec.generic
import pytest
import zarr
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="zarr writes through its own instance and thread")
def test_rollback_discards_the_writes_of_zarr(run_url: str) -> None:
    filesystem = DepotFileSystem()
    with suppress(KeyError), filesystem.transaction:
        zarr.create_array(filesystem.get_mapper(run_url), shape=(1,), dtype="i4")
        raise KeyError
    assert filesystem.find(run_url) == []


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the pattern matches no marker")
@pytest.mark.parametrize("name", ["chk.h5", "year=1/part.0.parquet"])
def test_pattern_does_not_read_an_unfinished_tree_as_whole(run_url: str, tmp_path: Path, name: str) -> None:
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_bytes(b"saved")
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    with pytest.raises(OSError):
        DepotFileSystem().cat(f"{run_url}/{'*/' * name.count('/')}*{Path(name).suffix}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="fsspec's rsync ignores the errors of its copies")
def test_generic_rsync_of_an_unfinished_tree_fails(run_url: str, tmp_path: Path) -> None:
    (tmp_path / "chk.h5").write_bytes(b"saved")
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    errors = []
    try:
        fsspec.generic.rsync(run_url, str(tmp_path / "strict"), on_error="raise")
    except OSError as error:
        errors.append(error.errno)
    assert errors == [errno.ENODATA]
    with pytest.raises(OSError):
        fsspec.generic.rsync(run_url, str(tmp_path / "default"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a library's temporary file has the same mode")
def test_put_keeps_a_private_file_private(run_url: str, tmp_path: Path) -> None:
    (tmp_path / "key").touch(mode=0o600)
    DepotFileSystem().put_file(str(tmp_path / "key"), f"{run_url}/key")
    assert DepotFileSystem().info(f"{run_url}/key")["mode"] & 0o077 == 0


@pytest.mark.xfail(strict=True, raises=OSError, reason="a store with an unsaved array looks the same")
def test_complete_store_below_an_unfinished_run_can_be_listed(run_url: str, tmp_path: Path) -> None:
    zarr.create_group(tmp_path / "cube").create_array("rows", shape=(1,), dtype="i4")[0] = 1
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    assert list(zarr.open_group(f"{run_url}/cube", mode="r").array_keys()) == ["rows"]
