"""Reads that select the files of an unfinished tree by a pattern."""

import errno
from pathlib import Path

import fsspec
import pytest
from support import run_depotfs

from depotfs import DepotFileSystem, ReadError


def save_unfinished_tree(url: str, source: Path, *names: str) -> None:
    for name in names:
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).write_bytes(b"saved")
    run_depotfs("put", "--partial", source, url.removeprefix("depotfs://"))


@pytest.mark.parametrize(
    "pattern",
    ["42/*.h5", "42/chk*", "42/*/*.parquet", "42/year=*/*", "42/**/*.h5", "**/chk.h5", "*/*.h5", "*/later.h5"],
)
def test_pattern_does_not_read_an_unfinished_tree_as_whole(run_url: str, tmp_path: Path, pattern: str) -> None:
    save_unfinished_tree(f"{run_url}/42", tmp_path / "source", "chk.h5", "year=1/part.0.parquet")
    filesystem, url = DepotFileSystem(), f"{run_url}/{pattern}"
    filesystem.pipe_file(f"{run_url}/41/later.h5", b"saved")
    for read_matches in (
        lambda: filesystem.cat(url),
        lambda: filesystem.get(url, f"{tmp_path}/copy/"),
        lambda: filesystem.copy(url, f"{run_url}-copy/"),
    ):
        with pytest.raises((OSError, ReadError), match="partial=True") as failure:
            read_matches()
        assert failure.value.errno == errno.ENODATA
    assert set(DepotFileSystem(partial=True).cat(url).values()) == {b"saved"}
    assert len(fsspec.open_files(url, partial=True)) == len(DepotFileSystem(partial=True).glob(url))
    run_depotfs("put", tmp_path / "source", f"{run_url.removeprefix('depotfs://')}/42")
    assert set(filesystem.cat(url).values()) == {b"saved"}


@pytest.mark.parametrize("pattern", ["42/plt1/*", "*/chk.h5", "*/plt1/*", "4[01]/*.h5", "41*/**/*.h5"])
def test_pattern_to_which_no_upload_can_add_is_read(run_url: str, tmp_path: Path, pattern: str) -> None:
    save_unfinished_tree(f"{run_url}/42", tmp_path, "chk.h5", "plt1/header")
    DepotFileSystem().pipe_file(f"{run_url}/41/chk.h5", b"saved")
    assert set(DepotFileSystem().cat(f"{run_url}/{pattern}").values()) == {b"saved"}


def test_pattern_that_matches_the_marker_delivers_the_saved_files(run_url: str, tmp_path: Path) -> None:
    save_unfinished_tree(run_url, tmp_path, "chk.h5")
    contents = list(DepotFileSystem().cat(f"{run_url}/*", on_error="return").values())
    assert (contents[0].errno, contents[1:]) == (errno.ENODATA, [b"saved"])


def test_matches_in_an_unfinished_tree_can_be_moved_and_removed(run_url: str, tmp_path: Path) -> None:
    save_unfinished_tree(run_url, tmp_path, "chk.h5", "run.log")
    filesystem = DepotFileSystem()
    filesystem.mv(filesystem.glob(f"{run_url}/*.h5"), f"{run_url}/moved/")
    filesystem.rm(filesystem.glob(f"{run_url}/*.log"))
    assert [Path(path).name for path in filesystem.find(run_url)] == ["!UNFINISHED", "chk.h5"]
