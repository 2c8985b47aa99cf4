"""zarr stores and Parquet datasets in and below a run that ``put --partial`` has left open."""

import errno
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import dask.dataframe
import fsspec
import pandas
import pytest
import xarray
import zarr
from support import run_depotfs


def test_new_store_below_an_unfinished_run_is_usable(run_url: str, tmp_path: Path) -> None:
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    array = zarr.create_array(f"{run_url}/analysis/rows", shape=(4,), chunks=(2,), dtype="i4")
    array[0] = 1
    assert array[:].tolist() == [1, 0, 0, 0]


def test_absent_chunk_of_an_imported_unfinished_run_is_an_error(run_url: str, tmp_path: Path) -> None:
    path, export_path = run_url.removeprefix("depotfs://"), tmp_path / "run.json"
    zarr.create_array(tmp_path / "run/rows", shape=(4,), chunks=(2,), dtype="i4")[0] = 1
    run_depotfs("put", "--partial", tmp_path / "run", f"{path}/source")
    run_depotfs("export", "--partial", f"{path}/source", export_path)
    assert subprocess.call(["depotfs", "import", export_path, f"{path}/copy"]) == 6
    array = zarr.open_array(f"{run_url}/copy/rows", mode="r")
    with pytest.raises(OSError, match="partial=True"):
        array[3]


def write_store_without_coordinate(store_path: Path) -> None:
    xarray.Dataset({"density": ("step", [10, 20])}, coords={"step": [1, 2]}).to_zarr(store_path, consolidated=False)
    shutil.rmtree(store_path / "step")


def test_arrays_of_an_unfinished_group_cannot_be_listed(run_url: str, tmp_path: Path) -> None:
    write_store_without_coordinate(tmp_path / "cube")
    run_depotfs("put", "--partial", tmp_path / "cube", f"{run_url.removeprefix('depotfs://')}/cube")
    with pytest.raises(OSError) as failure:
        xarray.open_zarr(f"{run_url}/cube", consolidated=False)
    assert failure.value.errno == errno.ENODATA
    assert "density" in xarray.open_zarr(f"{run_url}/cube", consolidated=False, storage_options={"partial": True})


def test_group_below_an_unfinished_run_is_not_read_without_its_coordinate(run_url: str, tmp_path: Path) -> None:
    write_store_without_coordinate(tmp_path / "cube")
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    with suppress(OSError):
        assert xarray.open_zarr(f"{run_url}/cube", consolidated=False).density.sel(step=1) == 10


def test_dask_does_not_read_an_unfinished_dataset_through_a_pattern(run_url: str, tmp_path: Path) -> None:
    pandas.DataFrame({"mass": [1]}).to_parquet(tmp_path / "part.0.parquet")
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    with pytest.raises(OSError):
        len(dask.dataframe.read_parquet(f"{run_url}/*.parquet"))
    filesystem = fsspec.filesystem("depotfs")
    filesystem.mv(filesystem.glob(f"{run_url}/*.parquet"), f"{run_url}/moved/")
    filesystem.mv(filesystem.glob(f"{run_url}/moved/*"), run_url)
    filesystem.rm(filesystem.glob(f"{run_url}/*.parquet"))


def test_mapper_raises_no_error_that_zarr_2_takes_for_absence(run_url: str, tmp_path: Path) -> None:
    (tmp_path / ".zarray").write_text("{}")
    run_depotfs("put", "--partial", tmp_path, run_url.removeprefix("depotfs://"))
    mapper = fsspec.get_mapper(run_url)
    for read_chunk in (lambda: mapper["3"], lambda: mapper.getitems(["3"], on_error="omit")):
        with pytest.raises(RuntimeError, match="partial=True"):
            read_chunk()
    assert mapper.get(".zattrs") is None
