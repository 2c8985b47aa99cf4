"""An absent path selects no other file, and a file that is unsaved, moved or unreachable is not silently omitted."""

import errno
import tempfile
from pathlib import Path
from typing import Any

import fsspec
import numpy
import pytest
import zarr
from support import run_depotfs

from depotfs import DepotFileSystem


@pytest.mark.parametrize("name", ["flux_[OIII]", "flux_?", "flux_*"])
def test_zarr_store_name_is_not_a_pattern(run_url: str, name: str) -> None:
    sibling = zarr.create_array(f"{run_url}/flux_O", data=numpy.arange(1, 5), chunks=(2,))
    zarr.create_array(f"{run_url}/{name}", data=numpy.array([0, 0, 7, 7]), chunks=(2,), overwrite=True)
    assert sibling[:].tolist() == [1, 2, 3, 4]


def test_removed_keys_of_a_mapper_are_not_patterns(run_url: str, file_url: str) -> None:
    mapper = fsspec.get_mapper(run_url)
    with pytest.raises(KeyError):
        del mapper["dat?"]
    with pytest.raises(FileNotFoundError):
        mapper.delitems(["d*"])
    with pytest.raises(KeyError):
        del mapper.dirfs.get_mapper("")["d*"]
    fsspec.get_mapper(f"{run_url}/d*").clear()
    assert mapper["data"] == b"old"


@pytest.mark.parametrize("name", ["dat?", "d*", "dat[a]"])
@pytest.mark.parametrize("method", ["rm", "mv"])
def test_missing_name_with_a_wildcard_selects_no_other_file(
    run_url: str, file_url: str, method: str, name: str
) -> None:
    filesystem, destinations = DepotFileSystem(), [f"{run_url}/moved"] if method == "mv" else []
    with pytest.raises(FileNotFoundError, match="result of glob"):
        getattr(filesystem, method)(f"{run_url}/{name}", *destinations)
    assert filesystem.exists(file_url)


@pytest.mark.parametrize("recursive", [False, True])
def test_copy_fails_if_a_match_is_moved(run_url: str, recursive: bool) -> None:
    filesystem, path = DepotFileSystem(skip_instance_cache=True), run_url.removeprefix("depotfs://")
    filesystem.pipe({f"{path}/source/{name}": b"data" for name in "abc"})
    list_matches = filesystem._glob

    async def list_and_move(*args: Any, **kwargs: Any) -> Any:
        matches = await list_matches(*args, **kwargs)
        run_depotfs("mv", f"{path}/source/b", f"{path}/source/renamed")
        return matches

    filesystem._glob = list_and_move
    with pytest.raises(FileNotFoundError):
        filesystem.copy(f"{path}/source/*", f"{path}/copy", recursive=recursive)


def test_agent_starts_without_tmpdir(file_url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "removed"))
    assert DepotFileSystem(skip_instance_cache=True).exists(file_url)


def test_failed_agent_start_is_not_an_absent_path(
    file_url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    filesystem = DepotFileSystem(skip_instance_cache=True)
    filesystem.client.agent.socket_path = str(tmp_path / "removed")
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda *_, **__: (tmp_path / "removed").open())
    with pytest.raises(OSError) as failure:
        filesystem.exists(file_url)
    assert failure.value.errno == errno.EIO


def test_recursive_read_of_a_list_fails_for_a_missing_member(run_url: str, file_url: str, tmp_path: Path) -> None:
    filesystem, sources = DepotFileSystem(), [file_url, f"{run_url}/absent"]
    with pytest.raises(FileNotFoundError):
        filesystem.copy(sources, f"{run_url}/copy/", recursive=True)
    with pytest.raises(FileNotFoundError):
        filesystem.get(sources, f"{tmp_path}/", recursive=True)
    with pytest.raises(FileNotFoundError):
        filesystem.cat(sources, recursive=True)
    assert list(filesystem.cat(sources, recursive=True, on_error="omit").values()) == [b"old"]
    filesystem.copy(sources, f"{run_url}/other/", recursive=True, on_error="ignore")
    assert filesystem.cat_file(f"{run_url}/other/data") == b"old"
