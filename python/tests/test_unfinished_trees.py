"""No library reads a part of a tree as the whole, although the package knows no data format."""

import errno
import shutil
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import dask.dataframe
import fsspec
import numpy
import pandas
import pytest
import xarray
import zarr
from support import block_reads, run_depotfs, wait_until

from depotfs import DepotFileSystem, ReadError

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

# It takes a local tree, the URL of its copy, and the names of the files that are not saved.
SavePart = Callable[..., None]


def save_by_killed_put(source: Path, url: str, *unsaved_names: str) -> None:
    file_count = sum(path.is_file() for path in source.rglob("*"))
    with ExitStack() as stack:
        for name in unsaved_names:
            stack.enter_context(block_reads(source / name))
        put = stack.enter_context(subprocess.Popen(["depotfs", "put", "-q", source, url.removeprefix("depotfs://")]))
        stack.callback(put.kill)
        wait_until(lambda: len(DepotFileSystem(partial=True).find(url)) == file_count - len(unsaved_names))
        wait_until(lambda: all(DepotFileSystem().exists(f"{url}/{name}") for name in unsaved_names))


def save_by_partial_put(source: Path, url: str, *unsaved_names: str) -> None:
    """The upload has declared no missing name, as if the job had not written those files yet."""
    part = shutil.copytree(source, source.with_name("part"))
    for name in unsaved_names:
        (part / name).unlink()
    run_depotfs("put", "--partial", part, url.removeprefix("depotfs://"))


@pytest.fixture(params=[save_by_killed_put, save_by_partial_put])
def save_part(request: pytest.FixtureRequest) -> SavePart:
    return request.param


@pytest.fixture
def source(tmp_path: Path) -> Path:
    (tmp_path / "source").mkdir()
    return tmp_path / "source"


def write_files(root: Path, *names: str) -> None:
    for name in names:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(b"mass\n1\n")


def finish_tree(source: Path, url: str) -> None:
    run_depotfs("put", source, url.removeprefix("depotfs://"))


def check_unfinished(read: Callable[[], object]) -> None:
    with pytest.raises(
        (OSError, ReadError), match=rf"Errno {errno.ENODATA}\].*partial=True"
    ):  # dask drops the attribute errno
        read()


def test_glob_shows_that_a_tree_is_unfinished(run_url: str, source: Path, save_part: SavePart) -> None:
    write_files(source, "chk_1.h5", "chk_2.h5")
    save_part(source, run_url, "chk_2.h5")
    filesystem = DepotFileSystem()
    matches = filesystem.glob(f"{run_url}/*.h5")
    check_unfinished(lambda: [filesystem.open(path).read() for path in matches])
    assert len(DepotFileSystem(partial=True).glob(f"{run_url}/*.h5")) == 1


@pytest.mark.parametrize("pattern", ["42/*.h5", "42/chk*", "42/*/*.csv", "42/year=*/*", "42/**/*.h5", "*/*.h5"])
def test_pattern_does_not_read_an_unfinished_tree_as_whole(
    run_url: str, source: Path, save_part: SavePart, pattern: str
) -> None:
    write_files(source, "chk_1.h5", "chk_2.h5", "year=1/part.csv", "year=2/part.csv")
    save_part(source, f"{run_url}/42", "chk_2.h5", "year=2/part.csv")
    filesystem, url = DepotFileSystem(), f"{run_url}/{pattern}"
    for read_matches in (
        lambda: filesystem.cat(url),
        lambda: filesystem.get(url, f"{source.parent}/copy/"),
        lambda: filesystem.get(url, f"{source.parent}/tree/", recursive=True),
        lambda: filesystem.copy(url, f"{run_url}-copy/"),
        lambda: [file.open() for file in fsspec.open_files(url)],
        lambda: dask.dataframe.read_csv(url).compute(),
    ):
        check_unfinished(read_matches)
    assert len(DepotFileSystem(partial=True).cat(url)) == 1
    finish_tree(source, f"{run_url}/42")
    assert len(filesystem.cat(url)) == 2


def test_files_that_the_upload_does_not_touch_are_usable(run_url: str, source: Path, save_part: SavePart) -> None:
    write_files(source, "chk_1.h5", "chk_2.h5")
    save_part(source, run_url, "chk_2.h5")
    array = zarr.create_array(f"{run_url}/analysis/rows", shape=(4,), chunks=(2,), dtype="i4")
    array[0] = 1
    assert array[:].tolist() == [1, 0, 0, 0]


def test_name_that_is_only_listed_cannot_be_moved_or_removed(run_url: str, source: Path) -> None:
    write_files(source, "chk_1.h5", "chk_2.h5")
    save_by_killed_put(source, run_url, "chk_2.h5")
    filesystem = DepotFileSystem()
    for name in ("chk_2.h5", "!UNFINISHED"):
        for change in (filesystem.rm, lambda path: filesystem.mv(path, f"{run_url}/moved")):
            with pytest.raises(OSError) as failure:
                change(f"{run_url}/{name}")
            assert failure.value.errno == errno.ENODATA
    filesystem.rm(DepotFileSystem(partial=True).glob(f"{run_url}/*.h5"))
    assert not filesystem.exists(f"{run_url}/chk_1.h5")


@pytest.mark.parametrize(("zarr_format", "chunk_name"), [(2, "17.0"), (3, "c/17/0")])
def test_absent_chunk_is_an_error_only_in_an_unfinished_store(
    run_url: str, source: Path, save_part: SavePart, zarr_format: int, chunk_name: str
) -> None:
    expected = numpy.ones((20, 2))
    expected[18, 1] = expected[19] = numpy.nan  # the fill value, so these chunks are not written
    xarray.Dataset({"rho": (("y", "x"), expected)}).to_zarr(
        source / "cube", zarr_format=zarr_format, encoding={"rho": {"chunks": (1, 1)}}, write_empty_chunks=False
    )
    save_part(source, run_url, f"cube/rho/{chunk_name}")
    for _ in range(3):  # the later lookups use the agent's name cache
        check_unfinished(lambda: xarray.open_zarr(f"{run_url}/cube", chunks=None)["rho"].to_numpy())
    saved = xarray.open_zarr(f"{run_url}/cube", storage_options={"partial": True})["rho"]
    numpy.testing.assert_array_equal(saved[:17], expected[:17])
    finish_tree(source, run_url)
    numpy.testing.assert_array_equal(xarray.open_zarr(f"{run_url}/cube")["rho"], expected)


def test_group_is_not_read_without_its_coordinate(run_url: str, source: Path, save_part: SavePart) -> None:
    xarray.Dataset({"density": ("step", [10, 20])}, coords={"step": [1, 2]}).to_zarr(
        source / "cube", consolidated=False
    )
    save_part(source, run_url, "cube/step/zarr.json", "cube/step/c/0")
    check_unfinished(lambda: xarray.open_zarr(f"{run_url}/cube", consolidated=False))


def test_mapper_raises_no_error_that_zarr_2_takes_for_absence(run_url: str, source: Path) -> None:
    write_files(source, ".zarray", "3")
    save_by_killed_put(source, run_url, "3")
    mapper = fsspec.get_mapper(run_url)
    for read_chunk in (lambda: mapper["3"], lambda: mapper.getitems(["3"], on_error="omit")):
        with pytest.raises(ReadError, match="partial=True") as failure:
            read_chunk()
        assert not isinstance(failure.value, OSError)
    assert mapper.get(".zattrs") is None


@pytest.mark.parametrize("suffix", ["", "/*.parquet"])
def test_dask_does_not_read_an_unfinished_parquet_dataset(
    run_url: str, source: Path, save_part: SavePart, suffix: str
) -> None:
    for index in range(2):
        pandas.DataFrame({"mass": [index]}).to_parquet(source / f"part.{index}.parquet")
    save_part(source, run_url, "part.1.parquet")
    check_unfinished(lambda: len(dask.dataframe.read_parquet(run_url + suffix)))
    assert len(dask.dataframe.read_parquet(run_url + suffix, storage_options={"partial": True})) == 1
    finish_tree(source, run_url)
    assert len(dask.dataframe.read_parquet(run_url + suffix)) == 2


def test_published_output_of_an_open_run_is_read(run_url: str, source: Path) -> None:
    filesystem, path, until_file = DepotFileSystem(), run_url.removeprefix("depotfs://"), source.with_name("done")
    write_files(source, "run.log")
    zarr.create_array(source / "plt1.tmp", shape=(4,), chunks=(2,), dtype="i4")[0] = 1
    flags = ["--watch", "--min-age", "10ms", "--until-file", until_file, "--output", "rename:plt*"]
    with subprocess.Popen(["depotfs", "put", "-q", source, path, *flags]) as put:
        try:
            wait_until(lambda: filesystem.exists(f"{path}/run.log"))
            assert filesystem.glob(f"{path}/plt*") == []
            (source / "plt1.tmp").rename(source / "plt1")
            wait_until(lambda: filesystem.exists(f"{path}/plt1"))
            filesystem.get(f"{path}/plt1", source.with_name("local"), recursive=True)
            filesystem.copy(f"{path}/plt1", f"{path}-copy", recursive=True)
            for store in (f"{run_url}/plt1", source.with_name("local"), f"{run_url}-copy"):
                assert zarr.open_array(store, mode="r")[:].tolist() == [1, 0, 0, 0]
            check_unfinished(lambda: filesystem.cat_file(f"{path}/run.log"))
            with pytest.raises(OSError, match="is unfinished"):
                filesystem.get(path, source.with_name("refused"), recursive=True)
            DepotFileSystem(partial=True).get(path, source.with_name("partial"), recursive=True)
        finally:
            until_file.mkdir()
    assert put.returncode == 0
    assert filesystem.cat_file(f"{path}/run.log") == b"mass\n1\n"


def test_absent_chunk_of_an_imported_unfinished_run_is_an_error(
    run_url: str, source: Path, save_part: SavePart
) -> None:
    path, export_path = run_url.removeprefix("depotfs://"), source.with_name("run.json")
    zarr.create_array(source / "rows", shape=(4,), chunks=(2,), dtype="i4")[:] = 1
    save_part(source, f"{run_url}/source", "rows/c/1")
    run_depotfs("export", "--partial", f"{path}/source", export_path)
    assert subprocess.call(["depotfs", "import", export_path, f"{path}/copy"]) == 6
    check_unfinished(lambda: zarr.open_array(f"{run_url}/copy/rows", mode="r")[3])
    finish_tree(source, f"{run_url}/source")
    run_depotfs("export", f"{path}/source", export_path)
    run_depotfs("import", export_path, f"{path}/copy")
    assert zarr.open_array(f"{run_url}/copy/rows", mode="r")[3] == 1
    assert not DepotFileSystem().exists(f"{run_url}/copy/!UNFINISHED")
