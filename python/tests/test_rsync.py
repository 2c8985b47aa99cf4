"""``fsspec.generic.rsync`` between depotfs and another file system."""

import errno
from pathlib import Path

import pytest
from fsspec.generic import GenericFileSystem, rsync
from support import run_depotfs

from depotfs import DepotFileSystem


@pytest.mark.parametrize("options", [{}, {"on_error": "raise"}])
def test_rsync_of_an_unfinished_tree_fails(run_url: str, tmp_path: Path, options: dict[str, str]) -> None:
    (tmp_path / "chk.h5").write_bytes(b"saved")
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    with pytest.raises(OSError) as failure:
        rsync(run_url, str(tmp_path / "copy"), **options)
    assert failure.value.errno == errno.ENODATA
    assert (tmp_path / "copy/chk.h5").read_bytes() == b"saved"


def test_rsync_reports_a_file_that_is_not_saved(run_url: str, tmp_path: Path) -> None:
    (tmp_path / "data").write_bytes(b"new")
    DepotFileSystem().pipe_file(f"{run_url}/data/child", b"")
    with pytest.raises(IsADirectoryError):
        rsync(str(tmp_path), run_url)


def test_rsync_saves_into_an_unfinished_tree(run_url: str, tmp_path: Path) -> None:
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    (tmp_path / "data").write_bytes(b"new")
    rsync(str(tmp_path), run_url)
    assert DepotFileSystem().cat_file(f"{run_url}/data") == b"new"


def test_copy_between_other_file_systems_still_ignores_errors(tmp_path: Path) -> None:
    GenericFileSystem().copy([f"file://{tmp_path}/absent"], ["memory://absent"])
