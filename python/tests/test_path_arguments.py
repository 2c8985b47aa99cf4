"""``put``, ``get`` and ``copy`` with arguments other than a ``str``."""

from pathlib import Path

import fsspec
import pytest
from fsspec.implementations.local import LocalFileSystem

from depotfs import DepotFileSystem

TREE = {"plt1/Header": b"1", "plt2/Header": b"2"}


@pytest.fixture(params=["put", "get", "copy"])
def method(request: pytest.FixtureRequest) -> str:
    return request.param


@pytest.fixture
def source(method: str, run_url: str, tmp_path: Path) -> Path:
    """A directory with ``TREE``, from which ``method`` can read."""
    if method != "put":
        DepotFileSystem().pipe({f"{run_url}/run/{name}": content for name, content in TREE.items()})
        return Path(run_url.removeprefix("depotfs://")) / "run"
    for name, content in TREE.items():
        (tmp_path / "run" / name).parent.mkdir(parents=True)
        (tmp_path / "run" / name).write_bytes(content)
    return tmp_path / "run"


@pytest.fixture
def destination(method: str, run_url: str, tmp_path: Path) -> Path:
    """An absent path, to which ``method`` can write."""
    return (tmp_path if method == "get" else Path(run_url.removeprefix("depotfs://"))) / "copy"


def read_tree(method: str, root: Path) -> dict[str, bytes]:
    if method == "get":
        return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if path.is_file()}
    filesystem = DepotFileSystem()
    return {str(Path(path).relative_to(root)): filesystem.cat_file(path) for path in filesystem.find(root)}


@pytest.mark.parametrize("destination_type", [str, Path])
def test_path_object_keeps_the_tree(method: str, source: Path, destination: Path, destination_type: type) -> None:
    getattr(DepotFileSystem(), method)(source, destination_type(destination), recursive=True)
    assert read_tree(method, destination) == TREE


@pytest.mark.parametrize("destination_type", [str, Path])
def test_path_object_of_a_file_goes_into_the_destination(
    method: str, source: Path, destination: Path, destination_type: type
) -> None:
    fsspec.filesystem("file" if method == "put" else "depotfs").pipe_file(str(source / "log"), b"3")
    for name in ("plt1/Header", "log"):
        getattr(DepotFileSystem(), method)(source / name, destination_type(destination))
    assert read_tree(method, destination) == {"Header": b"1", "log": b"3"}


@pytest.mark.parametrize("source_type", [str, Path])
def test_maxdepth_keeps_the_directory_of_a_single_file(
    method: str, source: Path, destination: Path, source_type: type
) -> None:
    for name in ("plt1", "plt2"):  # as without maxdepth, the second goes into the copy of the first
        getattr(DepotFileSystem(), method)(source_type(source / name), str(destination), recursive=True, maxdepth=1)
    assert read_tree(method, destination) == {"Header": b"1", "plt2/Header": b"2"}


@pytest.mark.parametrize(("suffix", "expected_name"), [("", "run/plt1/Header"), ("/", "plt1/Header")])
def test_maxdepth_keeps_a_single_subdirectory(
    method: str, source: Path, destination: Path, suffix: str, expected_name: str
) -> None:
    fsspec.filesystem("file" if method == "put" else "depotfs").rm(str(source / "plt2"), recursive=True)
    getattr(DepotFileSystem(), method)(f"{source}{suffix}", f"{destination}/", recursive=True, maxdepth=2)
    assert read_tree(method, destination) == {expected_name: b"1"}


@pytest.mark.parametrize("method", ["put"])
def test_repeated_put_of_a_directory_to_a_path_object_updates_it(source: Path, destination: Path) -> None:
    DepotFileSystem().put(str(source), destination, recursive=True)
    (source / "plt1/Header").write_bytes(b"new")
    DepotFileSystem().put(str(source), destination, recursive=True)
    assert read_tree("put", destination) == TREE | {"plt1/Header": b"new"}


@pytest.mark.parametrize("sequence_type", [list, tuple])
def test_two_sequences_are_paired_in_order(method: str, source: Path, destination: Path, sequence_type: type) -> None:
    sources, destinations = [source / "plt2/Header", source / "plt1/Header"], [destination / "a", destination / "b"]
    getattr(DepotFileSystem(), method)(sequence_type(sources), sequence_type(destinations))
    assert read_tree(method, destination) == {"a": b"2", "b": b"1"}


def test_list_may_repeat_a_file(method: str, source: Path, destination: Path) -> None:
    getattr(DepotFileSystem(), method)([source / "plt1/Header"] * 2, destination)
    assert read_tree(method, destination) == {"Header": b"1"}


def test_existing_name_is_no_pattern(method: str, source: Path, destination: Path) -> None:
    filesystem = fsspec.filesystem("file" if method == "put" else "depotfs")
    filesystem.mkdir(str(source / "plt[1]"))
    filesystem.pipe_file(str(source / "plt[1]/Header"), b"literal")
    transfer = getattr(DepotFileSystem(), method)
    transfer(f"{source}/plt[1]/Header", f"{destination}/renamed")
    transfer(f"{source}/plt[1]", f"{destination}/", recursive=True)
    transfer([f"{source}/plt[1]/Header"], f"{destination}/listed")
    transfer(f"{source}/plt[2]/Header", f"{destination}/matched")
    expected_tree = dict.fromkeys(["renamed", "plt[1]/Header", "listed/Header"], b"literal") | {"matched/Header": b"2"}
    assert read_tree(method, destination) == expected_tree


def test_missing_member_of_a_list_is_an_error(method: str, source: Path, destination: Path) -> None:
    with pytest.raises(FileNotFoundError):
        getattr(DepotFileSystem(), method)([source / "plt1", source / "absent"], destination, recursive=True)


@pytest.mark.parametrize("method", ["put"])
def test_put_of_the_parent_directory_stays_in_its_destination(source: Path, destination: Path) -> None:
    DepotFileSystem().mkdir(destination)
    DepotFileSystem().put(source / "plt1/..", destination, recursive=True)
    assert read_tree("put", destination) == TREE


def test_list_refuses_files_with_one_name(method: str, source: Path, destination: Path) -> None:
    with pytest.raises(FileExistsError, match="same name"):
        getattr(DepotFileSystem(), method)([source / name for name in TREE], str(destination), recursive=True)
    assert read_tree(method, destination) == {}


def test_directory_in_a_list_keeps_its_tree(method: str, source: Path, destination: Path) -> None:
    getattr(DepotFileSystem(), method)([source / "plt1", source / "plt2"], str(destination), recursive=True)
    assert read_tree(method, destination) == TREE


@pytest.mark.parametrize("maxdepth", [None, 2, 3])
@pytest.mark.parametrize("recursive", [False, True])
@pytest.mark.parametrize("suffix", ["", "/", "/*", "/*/*", "/**", "/**/Header", "/plt?", "/l*", "/*/L*", "/log"])
def test_destinations_are_those_of_the_local_file_system(
    method: str, source: Path, destination: Path, tmp_path: Path, suffix: str, recursive: bool, maxdepth: int | None
) -> None:
    names = ["log", "plt1/Level_0/Header", "plt1/Level_0/cells/data", "plt2/Level_0/Header", "plt2/Level_0/data"]
    local = LocalFileSystem(auto_mkdir=True)
    (local if method == "put" else DepotFileSystem()).pipe({f"{source}/{name}": name.encode() for name in names})
    local.pipe({f"{tmp_path}/local/run/{name}": name.encode() for name in names})
    local.pipe({f"{tmp_path}/local/run/{name}": content for name, content in TREE.items()})
    local.copy(f"{tmp_path}/local/run{suffix}", f"{tmp_path}/expected/", recursive=recursive, maxdepth=maxdepth)
    getattr(DepotFileSystem(), method)(f"{source}{suffix}", f"{destination}/", recursive=recursive, maxdepth=maxdepth)
    assert read_tree(method, destination) == read_tree("get", tmp_path / "expected")


@pytest.mark.parametrize("method", ["put"])
def test_put_saves_the_files_below_a_symlink_to_a_directory(source: Path, destination: Path) -> None:
    (source / "latest").symlink_to("plt2")
    DepotFileSystem().put(source, destination, recursive=True)
    assert DepotFileSystem().cat_file(destination / "latest/Header") == b"2"


def test_open_file_stands_for_its_path(file_url: str, tmp_path: Path) -> None:
    filesystem = DepotFileSystem()
    filesystem.get(file_url, fsspec.open(f"{tmp_path}/copy", "wb"))
    assert (tmp_path / "copy").read_bytes() == b"old"
    filesystem.put(fsspec.open(f"{tmp_path}/copy"), f"{file_url}.copy")
    assert filesystem.cat_file(f"{file_url}.copy") == b"old"


@pytest.mark.parametrize(("protocol", "compression"), [("memory", None), ("file", "gzip")])
def test_open_file_that_a_path_cannot_replace_is_refused(
    file_url: str, tmp_path: Path, protocol: str, compression: str | None
) -> None:
    with pytest.raises(TypeError, match="expected a path or an uncompressed local file"):
        DepotFileSystem().get(file_url, fsspec.open(f"{protocol}://{tmp_path}/copy", "wb", compression=compression))
    assert not (tmp_path / "copy").exists()


def test_pipe_takes_a_path_object(file_url: str) -> None:
    DepotFileSystem().pipe(Path(file_url.removeprefix("depotfs://")), b"new")
    assert DepotFileSystem().cat_file(file_url) == b"new"
