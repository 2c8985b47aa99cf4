"""The modes of the files that the package creates."""

import os
from pathlib import Path

import fsspec
import pytest
from support import run_depotfs

from depotfs import DepotFileSystem

pytestmark = pytest.mark.usefixtures("public_umask")


def is_public(run_url: str, name: str) -> bool:
    """Report whether other users who can enter ``run_url`` can read the file ``name`` below it."""
    filesystem = DepotFileSystem()
    is_reachable = all(filesystem.info(f"{run_url}/{parent}")["mode"] & 0o001 for parent in Path(name).parents[:-1])
    return is_reachable and bool(filesystem.info(f"{run_url}/{name}")["mode"] & 0o004)


@pytest.mark.parametrize(("local_mode", "expected_mode"), [(0o600, 0o600), (0o440, 0o640), (0o777, 0o644)])
def test_put_keeps_a_private_file_private(run_url: str, tmp_path: Path, local_mode: int, expected_mode: int) -> None:
    filesystem, source = DepotFileSystem(), tmp_path / "key"
    source.write_bytes(b"secret")
    source.chmod(local_mode)
    filesystem.put_file(str(source), f"{run_url}/first")
    filesystem.put(str(source), f"{run_url}/second")
    assert [entry["mode"] for entry in filesystem.ls(run_url, detail=True)] == [expected_mode] * 2


@pytest.mark.parametrize("prefix", ["", "simplecache::"])
def test_put_keeps_the_files_of_a_private_directory_private(run_url: str, tmp_path: Path, prefix: str) -> None:
    for name, mode in (("private", 0o700), ("public", 0o755)):
        (tmp_path / "run" / name / "child").mkdir(parents=True)
        (tmp_path / "run" / name / "child/data").write_bytes(b"new")
        (tmp_path / "run" / name).chmod(mode)
    fsspec.url_to_fs(prefix + run_url)[0].put(f"{tmp_path}/run/", run_url, recursive=True)
    assert [is_public(run_url, f"{name}/child/data") for name in ("private", "public")] == [False, True]


def test_put_keeps_the_mode_of_the_file_that_it_replaces(file_url: str, tmp_path: Path) -> None:
    filesystem, previous_mode = DepotFileSystem(), DepotFileSystem().info(file_url)["mode"]
    (tmp_path / "result").touch(mode=0o600)
    filesystem.put_file(str(tmp_path / "result"), file_url)
    assert filesystem.info(file_url)["mode"] == previous_mode


def test_temporary_file_of_a_cache_does_not_make_its_copy_private(run_url: str) -> None:
    with fsspec.open(f"simplecache::{run_url}/opened", "wb") as output:
        output.write(b"new")
    with fsspec.open_files([f"simplecache::{run_url}/listed"], "wb") as outputs:
        outputs[0].write(b"new")
    cache, path = fsspec.url_to_fs(f"simplecache::{run_url}/deferred")
    with cache.transaction:
        cache.pipe_file(path, b"new")
    assert [entry["mode"] for entry in DepotFileSystem().ls(run_url, detail=True)] == [0o644] * 3


@pytest.mark.parametrize(("suffix", "is_expected_public"), [("", False), ("/", False), ("/*", True), ("/data", True)])
def test_private_directory_counts_only_if_it_is_itself_saved(
    run_url: str, tmp_path: Path, suffix: str, is_expected_public: bool
) -> None:
    tmp_path.chmod(0o700)
    (tmp_path / "data").write_bytes(b"new")
    DepotFileSystem().put(f"{tmp_path}{suffix}", f"{run_url}/copy{'/' if suffix else ''}", recursive=True)
    assert is_public(run_url, "copy/data") == is_expected_public


@pytest.mark.parametrize("source", ["..", "../", "../.", "~", "link/..", "link/../../results", Path("..")])
def test_upload_keeps_a_private_directory_private_for_each_spelling_of_the_source(
    run_url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, source: str | Path
) -> None:
    filesystem, results = DepotFileSystem(), tmp_path / "results"
    for name, mode in (("private", 0o700), ("public", 0o755)):
        (results / name).mkdir(mode, parents=True)
        (results / name / "table").write_bytes(b"new")
    (tmp_path / "link").symlink_to("results/public")
    expand_user = os.path.expanduser  # the agent needs the cluster's HOME
    monkeypatch.setattr(os.path, "expanduser", lambda path: str(results) if path == "~" else expand_user(path))
    monkeypatch.chdir(tmp_path if str(source).startswith("link") else results / "public")
    filesystem.put(source, f"{run_url}/copy", recursive=True)
    assert [is_public(run_url, f"copy/{name}/table") for name in ("private", "public")] == [False, True]


@pytest.mark.parametrize(("source", "is_expected_public"), [(".", False), ("./", False), ("*", True), ("data", True)])
def test_private_working_directory_counts_only_if_it_is_itself_saved(
    run_url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, source: str, is_expected_public: bool
) -> None:
    tmp_path.chmod(0o700)
    (tmp_path / "data").write_bytes(b"new")
    monkeypatch.chdir(tmp_path)
    DepotFileSystem().put(source, f"{run_url}/copy/", recursive=True)
    assert is_public(run_url, "copy/data") == is_expected_public


@pytest.mark.parametrize(("remote_mode", "expected_mode"), [(0o600, 0o600), (0o440, 0o660), (0o755, 0o664)])
def test_get_keeps_a_private_file_private(run_url: str, tmp_path: Path, remote_mode: int, expected_mode: int) -> None:
    (tmp_path / "key").touch()
    (tmp_path / "key").chmod(remote_mode)
    run_depotfs("put", tmp_path / "key", run_url.removeprefix("depotfs://") + "/key")
    os.umask(0o002)
    DepotFileSystem().get(f"{run_url}/key", f"{tmp_path}/copy")
    assert (tmp_path / "copy").stat().st_mode & 0o777 == expected_mode


@pytest.mark.parametrize(("suffix", "maxdepth"), [("", None), ("", 3), ("/", None), ("/*", None), ("/*/*/data", None)])
def test_get_gives_a_new_directory_the_permissions_of_its_source(
    run_url: str, tmp_path: Path, suffix: str, maxdepth: int | None
) -> None:
    modes = {"private": 0o700, "private/child": 0o755, "group": 0o750, "group/child": 0o700}
    for name, mode in modes.items():
        (tmp_path / "run" / name).mkdir(mode, parents=True)
        (tmp_path / "run" / name / "data").touch()
    run_depotfs("put", tmp_path / "run", run_url.removeprefix("depotfs://") + "/run")
    copy = tmp_path / ("copy" if suffix else "copy/run")
    copy.mkdir(parents=True)
    DepotFileSystem().get(f"{run_url}/run{suffix}", tmp_path / "copy", recursive=True, maxdepth=maxdepth)
    assert {name: (copy / name).stat().st_mode & 0o777 for name in modes} == modes


@pytest.mark.parametrize(("suffix", "expected_mode"), [("", 0o700), ("/", 0o700), ("/*", 0o755), ("/data", 0o755)])
def test_new_destination_is_private_only_as_the_copy_of_a_private_directory(
    run_url: str, tmp_path: Path, suffix: str, expected_mode: int
) -> None:
    (tmp_path / "private").mkdir(0o700)
    (tmp_path / "private/data").touch()
    run_depotfs("put", tmp_path / "private", run_url.removeprefix("depotfs://") + "/private")
    DepotFileSystem().get(f"{run_url}/private{suffix}", f"{tmp_path}/copy{'/' if suffix else ''}", recursive=True)
    assert (tmp_path / "copy").stat().st_mode & 0o777 == expected_mode


def test_download_keeps_a_private_directory_private(run_url: str, tmp_path: Path) -> None:
    (tmp_path / "private").mkdir(mode=0o700)
    (tmp_path / "private/data").touch()
    run_depotfs("put", tmp_path / "private", run_url.removeprefix("depotfs://") + "/private")
    DepotFileSystem().get(f"{run_url}/", f"{tmp_path}/copy", recursive=True)
    assert not all((tmp_path / name).stat().st_mode & 0o044 for name in ("copy/private", "copy/private/data"))


@pytest.mark.parametrize("method", ["put", "copy"])
def test_no_directory_of_a_tree_is_created_implicitly(run_url: str, tmp_path: Path, method: str) -> None:
    """An implicit parent has mode 1777, so that anyone can save there."""
    filesystem, source = DepotFileSystem(), str(tmp_path / "run")
    Path(source, *["child"] * 30).mkdir(parents=True)
    if method == "copy":
        run_depotfs("put", source, source := run_url.removeprefix("depotfs://") + "/run")
    getattr(filesystem, method)(source, f"{run_url}/copy", recursive=True)
    entries = filesystem.find(f"{run_url}/copy", withdirs=True, detail=True)
    assert [entry["mode"] for entry in entries.values()] == [0o755] * 31


@pytest.mark.parametrize(("suffix", "expected_mode"), [("", 0o700), ("/", 0o700), ("/*", 0o755)])
def test_put_gives_a_new_directory_the_permissions_of_its_source(
    run_url: str, tmp_path: Path, suffix: str, expected_mode: int
) -> None:
    filesystem, modes = DepotFileSystem(), {"private": 0o700, "private/child": 0o755, "group": 0o750, "empty": 0o711}
    (tmp_path / "run").mkdir(0o700)
    for name, mode in modes.items():
        (tmp_path / "run" / name).mkdir(mode)
    filesystem.put(f"{tmp_path}/run{suffix}", f"{run_url}/copy", recursive=True)
    assert {name: filesystem.info(f"{run_url}/copy/{name}")["mode"] for name in modes} == modes
    assert filesystem.info(f"{run_url}/copy")["mode"] == expected_mode


@pytest.mark.parametrize("mode", [0o755, 0o750, 0o711])
def test_put_recreates_a_removed_directory_no_more_open_than_it_was(run_url: str, tmp_path: Path, mode: int) -> None:
    filesystem, path = DepotFileSystem(), run_url.removeprefix("depotfs://") + "/copy"
    (tmp_path / "run").mkdir(mode)
    (tmp_path / "run/data").touch()
    filesystem.put(f"{tmp_path}/run", path, recursive=True)
    run_depotfs("chmod", "700", path)
    filesystem.rm(path, recursive=True)
    filesystem.put(f"{tmp_path}/run", path, recursive=True)
    assert filesystem.info(path)["mode"] == 0o700


@pytest.mark.parametrize("source", ["../plot", "../data/plot", "../private/data/plot"])
def test_root_of_a_list_element_does_not_apply_to_its_parent(
    run_url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, source: str
) -> None:
    tmp_path.chmod(0o700)
    (tmp_path / "private").mkdir(0o700)
    (tmp_path / "work").mkdir()
    monkeypatch.chdir(tmp_path / "work")
    for path in map(Path, ("notes", source)):
        path.parent.mkdir(exist_ok=True)
        path.touch()
    DepotFileSystem().put(["notes", source], f"{run_url}/")
    assert DepotFileSystem().info(f"{run_url}/plot")["mode"] == 0o644


def test_copy_gives_a_new_directory_the_permissions_of_its_source(run_url: str, tmp_path: Path) -> None:
    filesystem, modes = DepotFileSystem(), {"private": 0o700, "public": 0o755, "public/unlisted": 0o711}
    for name, mode in modes.items():
        (tmp_path / "run" / name).mkdir(mode, parents=True)
    run_depotfs("put", tmp_path / "run", run_url.removeprefix("depotfs://") + "/run")
    filesystem.copy(f"{run_url}/run", f"{run_url}/copy", recursive=True)
    run_depotfs("chmod", "700", run_url.removeprefix("depotfs://") + "/copy/public")
    modes["public"] = 0o700  # a repeated copy does not undo that
    filesystem.copy(f"{run_url}/run/", f"{run_url}/copy", recursive=True)
    assert {name: filesystem.info(f"{run_url}/copy/{name}")["mode"] for name in modes} == modes


def test_copy_of_a_directory_out_of_a_private_one_is_private(run_url: str, tmp_path: Path) -> None:
    (tmp_path / "private").mkdir(0o700)
    (tmp_path / "private/child").mkdir(0o755)
    (tmp_path / "private/child/secret").touch()
    run_depotfs("put", tmp_path / "private", run_url.removeprefix("depotfs://") + "/private")
    DepotFileSystem().copy(f"{run_url}/private/child", f"{run_url}/copy", recursive=True)
    assert DepotFileSystem().info(f"{run_url}/copy")["mode"] == 0o700


@pytest.mark.parametrize("method", ["put", "copy"])
def test_pattern_keeps_a_private_directory_private(run_url: str, tmp_path: Path, method: str) -> None:
    filesystem, source = DepotFileSystem(), str(tmp_path / "run")
    for name, mode in (("private", 0o700), ("public", 0o755)):
        Path(source, name).mkdir(mode, parents=True)
        Path(source, name, "data").touch()
    if method == "copy":
        run_depotfs("put", source, source := run_url.removeprefix("depotfs://") + "/run")
    getattr(filesystem, method)(f"{source}/*/data", f"{run_url}/copy/")
    assert filesystem.info(f"{run_url}/copy/private")["mode"] == 0o700


@pytest.mark.parametrize(("suffix", "maxdepth"), [("/", None), ("/", 2), ("/*/data", None)])
def test_put_closes_an_existing_copy_of_a_private_directory(
    run_url: str, tmp_path: Path, suffix: str, maxdepth: int | None
) -> None:
    for name, mode in (("private", 0o700), ("public", 0o755)):
        (tmp_path / "run" / name).mkdir(mode, parents=True)
        (tmp_path / "run" / name / "data").touch()
    DepotFileSystem().mkdir(f"{run_url}/private")
    DepotFileSystem().put(f"{tmp_path}/run{suffix}", run_url, recursive=True, maxdepth=maxdepth)
    assert [is_public(run_url, f"{name}/data") for name in ("private", "public")] == [False, True]


@pytest.mark.parametrize(("destination", "expected_modes"), [("shared/copy", [0o750, 0o640]), ("copy", [0o700, 0o600])])
def test_copy_into_another_group_loses_the_bits_of_its_own(
    run_url: str, tmp_path: Path, destination: str, expected_modes: list[int]
) -> None:
    filesystem, path, group = DepotFileSystem(), run_url.removeprefix("depotfs://"), f"g{run_url[-8:]}"
    (tmp_path / "shared/run/child").mkdir(0o750, parents=True)
    (tmp_path / "shared/run/child/data").touch(0o640)
    run_depotfs("put", tmp_path / "shared", f"{path}/shared")
    run_depotfs("group", "add", group, "admin")
    run_depotfs("chown", "-R", f":{group}", f"{path}/shared")
    filesystem.copy(f"{path}/shared/run", f"{path}/{destination}", recursive=True)
    assert [
        filesystem.info(f"{path}/{destination}/{name}")["mode"] for name in ("child", "child/data")
    ] == expected_modes


@pytest.mark.parametrize(
    ("umask", "expected_modes"), [(0o077, [0o700, 0o600]), (0o027, [0o750, 0o640]), (0, [0o755, 0o644])]
)
def test_new_entries_obey_the_umask(run_url: str, umask: int, expected_modes: list[int]) -> None:
    filesystem = DepotFileSystem()
    os.umask(umask)
    filesystem.mkdir(f"{run_url}/directory")
    filesystem.pipe_file(f"{run_url}/piped", b"new")
    filesystem.touch(f"{run_url}/touched")
    with filesystem.open(f"{run_url}/streamed", "wb", block_size=2) as output:
        output.write(b"new")
    assert [entry["mode"] for entry in filesystem.ls(run_url, detail=True)] == expected_modes + expected_modes[1:] * 2


def test_new_parents_of_a_downloaded_tree_obey_the_umask(run_url: str, tmp_path: Path) -> None:
    filesystem = DepotFileSystem()
    filesystem.pipe_file(f"{run_url}/tree/data", b"data")
    os.umask(0o077)
    filesystem.get(f"{run_url}/tree", str(tmp_path / "private/runs/42"), recursive=True)
    assert [(tmp_path / name).stat().st_mode & 0o777 for name in ("private", "private/runs")] == [0o700, 0o700]
    assert (tmp_path / "private/runs/42/data").read_bytes() == b"data"
