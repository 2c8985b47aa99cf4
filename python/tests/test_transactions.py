"""A transaction covers the writes through its own file system instance."""

import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import zarr
from support import run_depotfs

from depotfs import DepotFileSystem


def test_rollback_keeps_the_file_of_another_thread(file_url: str) -> None:
    with pytest.raises(KeyError), DepotFileSystem().transaction, ThreadPoolExecutor() as pool:
        pool.submit(lambda: DepotFileSystem().write_text(file_url, "new")).result()
        raise KeyError
    assert DepotFileSystem().cat_file(file_url) == b"new"


def test_commit_saves_an_open_file_only_when_it_is_closed(file_url: str) -> None:
    filesystem = DepotFileSystem()
    with filesystem.transaction:
        output = filesystem.open(file_url, "wb")
        output.write(b"first ")
    assert filesystem.cat_file(file_url) == b"old"
    with output:
        output.write(b"second")
    assert filesystem.cat_file(file_url) == b"first second"


def test_whole_file_write_belongs_to_the_transaction(run_url: str, file_url: str) -> None:
    filesystem = DepotFileSystem()
    with pytest.raises(KeyError), filesystem.transaction:
        filesystem.write_bytes(file_url, b"new")
        filesystem.get_mapper(run_url)["index"] = b"new"
        raise KeyError
    assert dict(filesystem.get_mapper(run_url)) == {"data": b"old"}
    with filesystem.transaction:
        filesystem.pipe({file_url: b"new", f"{run_url}/index": b""})
        with filesystem.open(file_url, "ab") as output:
            output.write(b" row")
    assert dict(filesystem.get_mapper(run_url)) == {"data": b"new row", "index": b""}


def test_commit_skips_a_file_whose_exception_was_handled(run_url: str) -> None:
    filesystem = DepotFileSystem()
    with filesystem.transaction:
        filesystem.pipe(f"{run_url}/data", b"new")
        with pytest.raises(KeyError), filesystem.open(f"{run_url}/plot", "wb") as output:
            output.write(b"part")
            raise KeyError
        filesystem.pipe(f"{run_url}/index", b"new")
    assert dict(filesystem.get_mapper(run_url)) == {"data": b"new", "index": b"new"}


def test_commit_does_not_undo_a_later_removal_or_put(run_url: str, file_url: str, tmp_path: Path) -> None:
    filesystem = DepotFileSystem()
    (tmp_path / "index").write_bytes(b"second")
    with filesystem.transaction:
        filesystem.pipe({file_url: b"first", f"{run_url}/index": b"first", f"{run_url}/other": b"first"})
        filesystem.rm(file_url)
        filesystem.put_file(str(tmp_path / "index"), f"{run_url}/index")
    assert dict(filesystem.get_mapper(run_url)) == {"index": b"second", "other": b"first"}


def test_rollback_keeps_a_removed_key(run_url: str, file_url: str) -> None:
    filesystem = DepotFileSystem()
    with pytest.raises(ZeroDivisionError), filesystem.transaction:
        filesystem.get_mapper(run_url).clear()
        raise ZeroDivisionError
    assert filesystem.exists(file_url)


def test_rollback_undoes_nested_removals(run_url: str) -> None:
    filesystem, files = DepotFileSystem(), {"a/b/c": b"1", "a/d": b"", "e": b"3", "f": b"4"}
    mapper = filesystem.get_mapper(run_url)
    mapper.setitems(files)
    filesystem.mkdir(f"{run_url}/empty")
    with pytest.raises(ZeroDivisionError), filesystem.transaction:
        del mapper["a/b/c"]
        filesystem.rm([f"{run_url}/{name}" for name in ("a", "e", "f", "empty")], recursive=True)
        assert not filesystem.ls(run_url)
        mapper["a/b/c"] = b"new"
        raise ZeroDivisionError
    assert dict(mapper) == files
    assert filesystem.isdir(f"{run_url}/empty")
    assert len(filesystem.ls(run_url)) == 4


def test_rollback_names_a_removal_that_was_purged(run_url: str, file_url: str) -> None:
    filesystem = DepotFileSystem()
    with pytest.raises(OSError, match=r"not restored.*/data"), filesystem.transaction:
        filesystem.rm(file_url)
        run_depotfs("trash", "empty", run_url.removeprefix("depotfs://"))
        raise ZeroDivisionError


def test_commit_does_not_undo_a_later_move(run_url: str) -> None:
    filesystem = DepotFileSystem()
    mapper = filesystem.get_mapper(run_url)
    mapper.setitems({"final": b"moved", "tree/a": b"moved", "out/b": b"old"})
    with filesystem.transaction:
        mapper.setitems({"result": b"draft", "out/a": b"draft", "out/b": b"new"})
        filesystem.mv(f"{run_url}/final", f"{run_url}/result")
        filesystem.mv(f"{run_url}/tree/", f"{run_url}/out")
    assert dict(mapper) == {"result": b"moved", "out/a": b"moved", "out/b": b"new"}


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_forked_child_writes_outside_the_transaction(file_url: str) -> None:
    filesystem = DepotFileSystem()
    with filesystem.transaction:
        child = multiprocessing.get_context("fork").Process(target=filesystem.pipe, args=(file_url, b"new"))
        child.start()
        child.join()
    assert filesystem.cat_file(file_url) == b"new"


def test_rollback_does_not_mix_a_removed_tree_with_its_successor(run_url: str) -> None:
    filesystem = DepotFileSystem()
    mapper = filesystem.get_mapper(run_url)
    mapper.setitems({"table/a": b"old", "table/b": b"old", "next/c": b"new"})
    with pytest.warns(RuntimeWarning, match="table"), pytest.raises(KeyError), filesystem.transaction:
        del mapper["table/a"]
        filesystem.rm(f"{run_url}/table", recursive=True)
        filesystem.mv(f"{run_url}/next", f"{run_url}/table")
        raise KeyError
    assert dict(mapper) == {"table/c": b"new"}


def test_failed_commit_restores_removals(run_url: str, file_url: str) -> None:
    filesystem = DepotFileSystem()
    with pytest.raises(IsADirectoryError), filesystem.transaction:
        filesystem.rm(file_url)
        filesystem.pipe(run_url, b"")
    assert filesystem.cat_file(file_url) == b"old"


@pytest.mark.parametrize("write", ["mv", "copy", "put_file", "commit"])
def test_rollback_does_not_mix_removed_files_with_their_successors(run_url: str, tmp_path: Path, write: str) -> None:
    filesystem = DepotFileSystem()
    filesystem.get_mapper(run_url).setitems({"table/0": b"old", "table/1": b"old", "new": b"new"})
    with pytest.warns(RuntimeWarning, match="table/1"), pytest.raises(IsADirectoryError), filesystem.transaction:
        filesystem.rm(filesystem.glob(f"{run_url}/table/*"))
        if write == "commit":
            filesystem.pipe(f"{run_url}/table/0", b"new")
        elif write == "put_file":
            (tmp_path / "new").write_bytes(b"new")
            filesystem.put_file(str(tmp_path / "new"), f"{run_url}/table/0")
        else:
            getattr(filesystem, write)(f"{run_url}/new", f"{run_url}/table/0")
        filesystem.pipe(run_url, b"")  # the commit fails here
    assert dict(filesystem.get_mapper(f"{run_url}/table")) == {"0": b"new"}


@pytest.mark.filterwarnings("ignore:depotfs leaves")
@pytest.mark.parametrize(("directory", "is_restored"), [("logs/2027", True), ("year=1", False), ("year=3", False)])
def test_rollback_ignores_a_write_into_an_existing_sibling(run_url: str, directory: str, is_restored: bool) -> None:
    filesystem = DepotFileSystem()
    filesystem.get_mapper(run_url).setitems({"year=1/old": b"", "year=2/old": b"", "logs/old": b""})
    with pytest.raises(KeyError), filesystem.transaction:
        filesystem.rm(filesystem.glob(f"{run_url}/year=*"), recursive=True)
        filesystem.put_file(__file__, f"{run_url}/{directory}/new")
        raise KeyError
    assert [filesystem.exists(f"{run_url}/year={year}/old") for year in (1, 2)] == [is_restored] * 2


def test_zarr_cannot_write_during_a_transaction(run_url: str) -> None:
    filesystem, options = DepotFileSystem(), {"shape": (1,), "dtype": "i4"}
    array = zarr.create_array(f"{run_url}/old", **options)
    array[0] = 1
    with filesystem.transaction:
        for name in ("old", "new"):
            with pytest.raises(OSError, match="does not cover"):
                zarr.create_array(filesystem.get_mapper(f"{run_url}/{name}"), overwrite=name == "old", **options)
        assert array[0] == 1
    assert len(filesystem.ls(run_url)) == 1
    array[0] = 2


@pytest.mark.parametrize("method", ["put", "copy"])
def test_commit_does_not_undo_a_later_transfer_of_a_tree(run_url: str, tmp_path: Path, method: str) -> None:
    filesystem, mapper = DepotFileSystem(), DepotFileSystem().get_mapper(f"{run_url}/out")
    (tmp_path / "a").write_bytes(b"tree")
    filesystem.pipe_file(f"{run_url}/source/a", b"tree")
    with filesystem.transaction:
        mapper.setitems({"a": b"draft", "b": b"draft"})
        source = tmp_path if method == "put" else f"{run_url}/source"
        getattr(filesystem, method)(f"{source}/", f"{run_url}/out", recursive=True)
    assert dict(mapper) == {"a": b"tree", "b": b"draft"}
