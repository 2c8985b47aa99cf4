"""``get`` and the symlinks that ``depotfs get`` has created, whose targets the remote owner has chosen."""

from pathlib import Path

import pytest
from fsspec.generic import rsync
from support import run_depotfs

from depotfs import DepotFileSystem


@pytest.fixture
def target(run_url: str, tmp_path: Path) -> Path:
    """The target of the downloaded symlink ``copy/out``. The remote ``out`` is now a directory with ``profile``."""
    run_path, target = run_url.removeprefix("depotfs://"), tmp_path / "home"
    target.mkdir()
    (target / "profile").write_bytes(b"user")
    (tmp_path / "source").mkdir()
    (tmp_path / "source/out").symlink_to(target)
    run_depotfs("put", tmp_path / "source", run_path)
    run_depotfs("get", run_path, tmp_path / "copy")
    run_depotfs("rm", f"{run_path}/out")
    DepotFileSystem().pipe({f"{run_url}/out/{name}": b"remote" for name in ("profile", *"abcdefgh")})
    DepotFileSystem().pipe_file(f"{run_url}/notes", b"")
    assert (tmp_path / "copy/out").is_symlink()
    return target


@pytest.mark.parametrize(("source", "destination"), [("/", "copy"), ("/out", "copy/"), ("/*", "copy")])
def test_get_replaces_a_downloaded_symlink_below_its_destination(
    run_url: str, tmp_path: Path, target: Path, source: str, destination: str
) -> None:
    DepotFileSystem().get(run_url + source, f"{tmp_path}/{destination}", recursive=True)
    assert {path.name: path.read_bytes() for path in target.iterdir()} == {"profile": b"user"}
    assert [path.read_bytes() for path in (tmp_path / "copy/out").iterdir()] == [b"remote"] * 9


def test_get_refuses_a_downloaded_symlink_in_its_destination(run_url: str, tmp_path: Path, target: Path) -> None:
    with pytest.raises(FileExistsError, match="symlink that a download has created"):
        DepotFileSystem().get(f"{run_url}/out/", f"{tmp_path}/copy/out", recursive=True)
    with pytest.raises(FileExistsError, match="symlink that a download has created"):
        DepotFileSystem().get_file(f"{run_url}/out/profile", tmp_path / "copy/out/profile")
    assert {path.name: path.read_bytes() for path in target.iterdir()} == {"profile": b"user"}


def test_get_follows_the_users_own_symlink(run_url: str, tmp_path: Path, target: Path) -> None:
    (tmp_path / "copy/out").unlink()
    (tmp_path / "copy/out").symlink_to(target)
    DepotFileSystem().get(f"{run_url}/", f"{tmp_path}/copy", recursive=True)
    assert (target / "profile").read_bytes() == b"remote"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fsspec creates the directories before any file")
def test_get_creates_no_directory_through_a_downloaded_symlink(run_url: str, tmp_path: Path, target: Path) -> None:
    DepotFileSystem().pipe_file(f"{run_url}/out/child/data", b"remote")
    DepotFileSystem().get(f"{run_url}/", f"{tmp_path}/copy", recursive=True)
    assert not (target / "child").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fsspec's local file system writes the files")
def test_rsync_does_not_follow_a_downloaded_symlink(run_url: str, tmp_path: Path, target: Path) -> None:
    rsync(run_url, f"{tmp_path}/copy")
    assert (target / "profile").read_bytes() == b"user"
