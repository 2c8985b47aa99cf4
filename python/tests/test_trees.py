"""A recursive ``put``, ``get`` or ``copy`` behaves as the depotfs program does."""

import errno
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from fsspec.callbacks import Callback
from fsspec.generic import rsync
from support import ProgressHook, block_reads, run_depotfs, wait_until

from depotfs import DepotFileSystem

pytestmark = pytest.mark.usefixtures("public_umask")


def describe_tree(root: Path) -> dict[str, tuple[object, ...]]:
    def describe_entry(path: Path) -> tuple[object, ...]:
        if path.is_symlink():
            return (os.readlink(path),)
        return path.stat().st_mode, path.is_file() and (path.read_bytes(), path.stat().st_mtime_ns)

    return {str(path.relative_to(root)): describe_entry(path) for path in root.rglob("*")}


def test_tree_keeps_its_modes_times_and_symlinks(run_url: str, tmp_path: Path) -> None:
    filesystem, source = DepotFileSystem(), tmp_path / "run"
    for name, mode in {"plt1/Header": 0o644, "private/key": 0o600, "bin/run {a,b}\udcff": 0o755}.items():
        (source / name).parent.mkdir(parents=True)
        (source / name).write_bytes(os.fsencode(name))
        (source / name).chmod(mode)
    (source / "private").chmod(0o700)
    (source / "empty").mkdir()
    for name, target in {"latest": "plt1", "dangling": "absent", "cycle": "."}.items():
        (source / name).symlink_to(target)
    put_progress, get_progress = Callback(), Callback()
    filesystem.put(source, f"{run_url}/run", recursive=True, callback=put_progress)
    filesystem.copy(f"{run_url}/run", f"{run_url}/copy", recursive=True)
    filesystem.get(f"{run_url}/copy", tmp_path / "copy", recursive=True, callback=get_progress)
    assert describe_tree(tmp_path / "copy") == describe_tree(source)
    assert filesystem.cat_file(f"{run_url}/run/latest/Header") == b"plt1/Header"
    assert [(progress.value, progress.size) for progress in (put_progress, get_progress)] == [(3, 3)] * 2


@pytest.fixture
def source(tmp_path: Path) -> Path:
    (tmp_path / "run").mkdir()
    for index in range(10):
        (tmp_path / "run" / f"{index}.dat").write_bytes(b"new")
    return tmp_path / "run"


def get_upload_state(path: str) -> str:
    return json.loads(run_depotfs("uploads", "ls", "--json", path.removeprefix("depotfs://")))["state"]


@pytest.mark.parametrize(("suffix", "recursive"), [("", True), ("/*", True), ("/*.dat", False)])
def test_killed_put_leaves_an_unfinished_tree(run_url: str, source: Path, suffix: str, recursive: bool) -> None:
    filesystem, path = DepotFileSystem(), run_url.removeprefix("depotfs://") + "/run"
    program = f"import depotfs; depotfs.DepotFileSystem().put('{source}{suffix}', {path!r}, {recursive})"
    with block_reads(source / "0.dat"), subprocess.Popen([sys.executable, "-c", program]) as put:
        try:
            wait_until(lambda: len(DepotFileSystem(partial=True).find(path)) == 9)
        finally:
            put.kill()
        wait_until(lambda: get_upload_state(path) == "interrupted")
    assert subprocess.call(["depotfs", "get", "--quiet", path, source.with_name("copy")]) == 6
    for transfer, destination in ((filesystem.get, source.parent), (filesystem.copy, run_url)):
        with pytest.raises(OSError) as failure:
            transfer(path, f"{destination}/copy-2", recursive=True)
        assert failure.value.errno == errno.ENODATA
    assert not filesystem.exists(f"{run_url}/copy-2")
    DepotFileSystem(partial=True).copy(path, f"{run_url}/copy-2", recursive=True)
    assert len(filesystem.ls(f"{run_url}/copy-2")) == 9
    filesystem.put(f"{source}{suffix or '/'}", path, recursive)
    assert list(filesystem.cat(f"{path}/*").values()) == [b"new"] * 10


def test_killed_put_of_a_pattern_in_several_directories_leaves_each_unfinished(run_url: str, tmp_path: Path) -> None:
    filesystem, path = DepotFileSystem(), run_url.removeprefix("depotfs://") + "/run"
    names = ["plt1", "plt2"]
    for name in names:
        (tmp_path / name).mkdir()
        (tmp_path / name / "Header").write_bytes(b"new")
    program = f"import depotfs; depotfs.DepotFileSystem().put('{tmp_path}/*/Header', {path!r})"
    with block_reads(tmp_path / "plt2/Header"), subprocess.Popen([sys.executable, "-c", program]) as put:
        try:
            wait_until(lambda: DepotFileSystem(partial=True).exists(f"{path}/plt1/Header"))
        finally:
            put.kill()
        wait_until(lambda: b'"active"' not in run_depotfs("uploads", "ls", "--json", path))
    assert [name for name in names if not filesystem.exists(f"{path}/{name}/!UNFINISHED")] == []
    filesystem.put(f"{tmp_path}/*/Header", path)
    assert filesystem.find(path) == [f"{path}/{name}/Header" for name in names]


def test_matches_that_a_failed_copy_has_not_saved_are_placeholders(run_url: str) -> None:
    filesystem, path = DepotFileSystem(), run_url.removeprefix("depotfs://")
    filesystem.pipe({f"{path}/{name}": b"data" for name in ("run/a", "run/b", "copy/b/child")})
    with pytest.raises(OSError):
        filesystem.copy(f"{path}/run/*", f"{path}/copy/")
    filesystem.rm(f"{path}/copy/b", recursive=True)
    assert filesystem.size(f"{path}/copy/b") == len(b"data") + 1
    filesystem.mv(f"{path}/run/b", f"{path}/run/c")
    filesystem.copy(f"{path}/run/*", f"{path}/copy/")
    assert filesystem.ls(f"{path}/copy") == [f"{path}/copy/a", f"{path}/copy/c"]


def test_repeated_call_resumes_in_the_directory_that_it_has_created(run_url: str, source: Path) -> None:
    filesystem, hook = DepotFileSystem(), ProgressHook(lambda: {}["absent"])
    with block_reads(source / "0.dat"), pytest.raises(KeyError):
        filesystem.put(str(source), f"{run_url}/run", recursive=True, callback=hook)
    filesystem.put(str(source), f"{run_url}/run", recursive=True)
    assert sorted(map(os.path.basename, filesystem.ls(f"{run_url}/run"))) == sorted(os.listdir(source))
    filesystem.put(str(source), f"{run_url}/run", recursive=True)
    assert filesystem.isdir(f"{run_url}/run/{source.name}")


@pytest.mark.parametrize("has_user_file", [False, True])
def test_repeated_get_resumes_only_in_a_partial_copy(
    run_url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_user_file: bool
) -> None:
    filesystem, copy = DepotFileSystem(), tmp_path / "copy"
    filesystem.pipe({f"{run_url}/run/{name}": b"remote" for name in ("notes", "rest")})
    transfer_trees = filesystem._transfer_trees

    async def fail_after_transfer(*args: object, **kwargs: object) -> None:
        raise KeyError(await transfer_trees(*args, **kwargs))

    with monkeypatch.context() as patch, pytest.raises(KeyError):
        patch.setattr(filesystem, "_transfer_trees", fail_after_transfer)
        filesystem.get(f"{run_url}/run", str(copy), recursive=True)
    (copy / "rest").rename(copy / ".depotfs-00.partial")
    if has_user_file:
        (copy / "notes").write_bytes(b"own")
    filesystem.get(f"{run_url}/run", str(copy), recursive=True)
    assert (copy / "notes").read_bytes() == (b"own" if has_user_file else b"remote")
    assert ((copy / "run/rest").exists(), (copy / "rest").exists()) == (has_user_file, not has_user_file)


def test_downloaded_file_is_synced_before_it_gets_its_name(
    file_url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    destination, syncs = tmp_path / "new/copy", []
    monkeypatch.setattr(os, "fsync", lambda descriptor: syncs.append((os.fstat(descriptor), destination.exists())))
    DepotFileSystem().get(file_url, str(destination))
    expected = [(destination, False), (destination.parent, True), (tmp_path, True)]
    assert [(status.st_ino, has_name) for status, has_name in syncs] == [
        (path.stat().st_ino, has_name) for path, has_name in expected
    ]
    assert syncs[0][0].st_size == len(b"old")


@pytest.mark.parametrize(
    ("pattern", "maxdepth", "expected"),
    [("**/*1", 2, ["file1", "subdir1", "subdir1/file1"]), ("subdir1/*", 1, ["file1"])],
)
def test_maxdepth_of_a_pattern_selects_as_in_fsspec(
    run_url: str, pattern: str, maxdepth: int, expected: list[str]
) -> None:
    filesystem, path = DepotFileSystem(), run_url.removeprefix("depotfs://")
    filesystem.pipe({f"{path}/run/{name}": b"data" for name in ("file1", "subdir1/file1", "subdir1/nested/file")})
    filesystem.copy(f"{path}/run/{pattern}", f"{path}/copy/", recursive=True, maxdepth=maxdepth)
    assert filesystem.find(f"{path}/copy", withdirs=True)[1:] == [f"{path}/copy/{name}" for name in expected]


def test_failed_copy_of_a_pattern_is_unfinished_until_it_is_repeated(
    run_url: str, caplog: pytest.LogCaptureFixture
) -> None:
    filesystem, path = DepotFileSystem(), run_url.removeprefix("depotfs://")
    filesystem.pipe({f"{path}/{name}": b"data" for name in ("run/a", "run/b/child", "copy/b")})
    with pytest.raises(NotADirectoryError):
        filesystem.copy(f"{path}/run/*", f"{path}/copy/", recursive=True)
    assert filesystem.exists(f"{path}/copy/!UNFINISHED")
    filesystem.rm(f"{path}/copy/b")
    filesystem.pipe_file(f"{path}/run/later", b"data")
    filesystem.copy(f"{path}/run/*", f"{path}/copy/", recursive=True)
    assert filesystem.find(f"{path}/copy") == [f"{path}/copy/{name}" for name in ("a", "b/child", "later")]
    assert not caplog.records


def test_absent_member_of_a_list_leaves_no_unfinished_copy(run_url: str, file_url: str) -> None:
    with pytest.raises(FileNotFoundError):
        DepotFileSystem().copy([file_url, f"{run_url}/absent"], f"{run_url}/copy/")
    assert list(DepotFileSystem().get_mapper(f"{run_url}/copy")) == ["data"]


@pytest.mark.parametrize("cause", ["signal", "callback"])
def test_interrupted_put_saves_nothing_afterwards(run_url: str, source: Path, cause: str) -> None:
    hook = ProgressHook(lambda: os.kill(os.getpid(), signal.SIGINT) if cause == "signal" else {}["absent"])
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores SIGINT
    try:
        with block_reads(source / "0.dat"), pytest.raises(KeyboardInterrupt if cause == "signal" else KeyError):
            DepotFileSystem().put(source, f"{run_url}/run", recursive=True, callback=hook)
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    assert get_upload_state(f"{run_url}/run") == "interrupted"
    assert not DepotFileSystem(partial=True).exists(f"{run_url}/run/0.dat")


def test_put_reports_an_unreadable_directory_after_the_other_files(run_url: str, tmp_path: Path) -> None:
    """No mode refuses root, but a path that is longer than PATH_MAX does."""
    (tmp_path / "data").write_bytes(b"new")
    descriptor = os.open(tmp_path, os.O_RDONLY)
    for name in ["d" * 250] * 17:
        os.mkdir(name, dir_fd=descriptor)
        parent, descriptor = descriptor, os.open(name, os.O_RDONLY, dir_fd=descriptor)
        os.close(parent)
    os.close(descriptor)
    with pytest.raises(OSError, match="too long"):
        DepotFileSystem().put(f"{tmp_path}/", run_url, recursive=True)
    assert DepotFileSystem(partial=True).cat_file(f"{run_url}/data") == b"new"
    assert DepotFileSystem().exists(f"{run_url}/!UNFINISHED")


def test_missing_source_or_wrong_type_has_its_errno(run_url: str, file_url: str, tmp_path: Path) -> None:
    filesystem = DepotFileSystem()
    for transfer, source, destination, expected_error in (
        (filesystem.put, f"{tmp_path}/absent", run_url, FileNotFoundError),
        (filesystem.get, f"{run_url}/absent", tmp_path, FileNotFoundError),
        (filesystem.copy, f"{run_url}/absent", f"{run_url}/copy", FileNotFoundError),
        (filesystem.put, f"{tmp_path}/", file_url, NotADirectoryError),
        (filesystem.copy, run_url, file_url, NotADirectoryError),
        (filesystem.get, run_url, f"{__file__}/below", NotADirectoryError),
    ):
        with pytest.raises(expected_error):
            transfer(source, destination, recursive=True)


def test_put_of_a_directory_refuses_to_be_exclusive(run_url: str, tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="create"):
        DepotFileSystem().put(tmp_path, run_url, recursive=True, mode="create")


def test_rsync_raises_on_request(run_url: str, tmp_path: Path) -> None:
    (tmp_path / "chk.h5").write_bytes(b"saved")
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    with pytest.raises(OSError) as failure:
        rsync(run_url, str(tmp_path / "copy"), on_error="raise")
    assert failure.value.errno == errno.ENODATA


def test_get_of_a_match_whose_name_is_not_utf8(run_url: str, tmp_path: Path) -> None:
    names = ["other", "run-\udcff"]
    DepotFileSystem().pipe({f"{run_url}/{name}": b"data" for name in names})
    DepotFileSystem().get(f"{run_url}/*", f"{tmp_path}/matches/")
    run_depotfs("get", run_url.removeprefix("depotfs://"), tmp_path / "selected", "--exclude", names[1])
    assert (sorted(os.listdir(tmp_path / "matches")), os.listdir(tmp_path / "selected")) == (names, names[:1])
