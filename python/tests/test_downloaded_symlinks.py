"""``get`` and the symlinks that ``depotfs get`` has created, whose targets the remote owner has chosen."""

from pathlib import Path

import pytest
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
    with pytest.raises(OSError, match="follow_local_links=True"):
        DepotFileSystem().get(f"{run_url}/out/", f"{tmp_path}/copy/out", recursive=True)
    with pytest.raises(FileExistsError, match="follow_local_links=True"):
        DepotFileSystem().get_file(f"{run_url}/out/profile", tmp_path / "copy/out/profile")
    assert {path.name: path.read_bytes() for path in target.iterdir()} == {"profile": b"user"}


def test_get_follows_a_symlink_on_request(run_url: str, tmp_path: Path, target: Path) -> None:
    DepotFileSystem().get_file(f"{run_url}/out/a", tmp_path / "copy/out/profile", follow_local_links=True)
    assert (target / "profile").read_bytes() == b"remote"
    DepotFileSystem().get(f"{run_url}/out/", f"{tmp_path}/copy/out", recursive=True, follow_local_links=True)
    assert len(list(target.iterdir())) == 9


def test_get_creates_no_directory_through_a_downloaded_symlink(run_url: str, tmp_path: Path, target: Path) -> None:
    DepotFileSystem().pipe_file(f"{run_url}/out/child/data", b"remote")
    DepotFileSystem().get(f"{run_url}/", f"{tmp_path}/copy", recursive=True)
    assert not (target / "child").exists()


@pytest.fixture
def linked_run(run_url: str, tmp_path: Path) -> str:
    """The path of a run with symlinks, which ``depotfs get`` has downloaded to ``copy``."""
    run_path, source = run_url.removeprefix("depotfs://") + "/run", tmp_path / "source"
    for name in ("step1", "step2"):
        (source / name).mkdir(parents=True)
        (source / name / "data").write_text(name)
    (source / "latest").symlink_to("step1")
    (source / "result").symlink_to("step1/data")
    (source / "step2/previous").symlink_to("../step1")
    run_depotfs("put", source, run_path)
    run_depotfs("get", run_path, tmp_path / "copy")
    return run_path


def retarget_symlink(run_path: str, source: Path, target: str | Path) -> None:
    (source / "latest").unlink()
    (source / "latest").symlink_to(target)
    run_depotfs("put", source, run_path)


@pytest.mark.parametrize("name", ["", "*", "latest", "result"])
def test_get_updates_the_target_of_an_unchanged_symlink(linked_run: str, tmp_path: Path, name: str) -> None:
    DepotFileSystem().pipe_file(f"{linked_run}/step1/data", b"new")
    DepotFileSystem().get(f"{linked_run}/{name}", f"{tmp_path}/copy/", recursive=True)
    assert all((tmp_path / "copy" / link).is_symlink() for link in ("latest", "result", "step2/previous"))
    assert (tmp_path / "copy/step1/data").read_bytes() == b"new"
    run_depotfs("get", linked_run, tmp_path / "copy")


def test_get_does_not_follow_a_retargeted_symlink(linked_run: str, tmp_path: Path) -> None:
    retarget_symlink(linked_run, tmp_path / "source", "step2")
    DepotFileSystem().pipe_file(f"{linked_run}/step2/data", b"new")
    DepotFileSystem().get(f"{linked_run}/latest", f"{tmp_path}/copy/", recursive=True)
    assert [(tmp_path / "copy" / name / "data").read_text() for name in ("latest", "step1")] == ["new", "step1"]


def test_get_does_not_follow_an_unchanged_symlink_out_of_the_copy(linked_run: str, tmp_path: Path) -> None:
    (tmp_path / "home").mkdir()
    DepotFileSystem().pipe_file(linked_run.removesuffix("run") + "home/profile", b"remote")
    retarget_symlink(linked_run, tmp_path / "source", "../home")
    run_depotfs("get", linked_run, tmp_path / "copy")
    DepotFileSystem().get(f"{linked_run}/", f"{tmp_path}/copy", recursive=True)
    with pytest.raises(FileExistsError, match="does not cover"):
        DepotFileSystem().get(f"{linked_run}/latest", f"{tmp_path}/copy/", recursive=True)
    assert not (tmp_path / "home/profile").exists()
    assert (tmp_path / "copy/latest").is_symlink()


@pytest.mark.parametrize("step", ["step2", "step3"])
def test_get_keeps_a_retargeted_symlink_a_symlink(linked_run: str, tmp_path: Path, step: str) -> None:
    DepotFileSystem().pipe_file(f"{linked_run}/step3/data", b"step3")
    retarget_symlink(linked_run, tmp_path / "source", step)
    DepotFileSystem().get(f"{linked_run}/", f"{tmp_path}/copy", recursive=True)
    assert (tmp_path / "copy/latest").is_symlink()
    assert [(tmp_path / "copy" / name / "data").read_text() for name in ("latest", "step1")] == [step, "step1"]
    run_depotfs("get", linked_run, tmp_path / "copy")


def test_get_of_only_a_retargeted_symlink_keeps_it_a_symlink(linked_run: str, tmp_path: Path) -> None:
    retarget_symlink(linked_run, tmp_path / "source", "step2")
    DepotFileSystem().get(f"{linked_run}/latest", f"{tmp_path}/copy/", recursive=True)
    assert (tmp_path / "copy/latest").is_symlink()
    run_depotfs("get", linked_run, tmp_path / "copy")
