"""Analysis libraries read and write through a URL alone."""

import subprocess
from pathlib import Path

import cloudpickle
import dask.array
import fsspec
import h5py
import numpy
import pandas
import pyarrow.dataset
import pytest
import xarray
import zarr
from astropy.io import fits

DENSITY = numpy.random.default_rng(1).random((24, 128, 256))


def put_file(local_path: Path, url: str) -> None:
    subprocess.run(["depotfs", "put", str(local_path), url.removeprefix("depotfs://")], check=True)


def test_h5py_reads_a_slice(tmp_path: Path, run_url: str) -> None:
    with h5py.File(tmp_path / "chk.h5", "w") as checkpoint:
        checkpoint["density"] = DENSITY
    put_file(tmp_path / "chk.h5", f"{run_url}/chk.h5")
    with fsspec.open(f"{run_url}/chk.h5") as remote, h5py.File(remote) as checkpoint:
        numpy.testing.assert_array_equal(checkpoint["density"][17], DENSITY[17])


def test_xarray_opens_a_netcdf_file(tmp_path: Path, run_url: str) -> None:
    expected = xarray.Dataset({"density": (("z", "y", "x"), DENSITY)})
    expected.to_netcdf(tmp_path / "plot.nc", engine="h5netcdf")
    put_file(tmp_path / "plot.nc", f"{run_url}/plot.nc")
    xarray.testing.assert_equal(xarray.open_dataset(f"{run_url}/plot.nc", engine="h5netcdf"), expected)


def test_astropy_reads_a_cutout(run_url: str) -> None:
    with fsspec.open(f"{run_url}/image.fits", "wb") as remote:
        fits.PrimaryHDU(DENSITY[0]).writeto(remote)
    with fits.open(f"{run_url}/image.fits", use_fsspec=True) as image:
        numpy.testing.assert_array_equal(image[0].section[10:20, 30:40], DENSITY[0, 10:20, 30:40])


def test_zarr_round_trip(run_url: str) -> None:
    zarr.create_array(f"{run_url}/density.zarr", data=DENSITY, chunks=(4, 128, 256))
    numpy.testing.assert_array_equal(zarr.open_array(f"{run_url}/density.zarr", mode="r")[:], DENSITY)


def test_pandas_round_trip(run_url: str) -> None:
    expected = pandas.DataFrame({"step": range(100)})
    expected.to_csv(f"{run_url}/steps é #1?.csv", index=False)
    pandas.testing.assert_frame_equal(pandas.read_csv(f"{run_url}/steps é #1?.csv"), expected)


@pytest.mark.parametrize("scheduler", ["threads", "processes"])
def test_dask_workers_read_chunks(run_url: str, scheduler: str) -> None:
    dask.array.from_array(DENSITY, chunks=(12, 128, 256)).to_zarr(f"{run_url}/density.zarr")
    actual = dask.array.from_zarr(f"{run_url}/density.zarr").compute(scheduler=scheduler, num_workers=2)
    numpy.testing.assert_array_equal(actual, DENSITY)


def test_zarr_reads_a_chunk_that_is_a_symlink(tmp_path: Path, run_url: str) -> None:
    zarr.create_array(tmp_path / "linked.zarr", data=numpy.arange(1, 9), chunks=(4,))
    (tmp_path / "linked.zarr/c/1").rename(tmp_path / "chunk")
    (tmp_path / "linked.zarr/c/1").symlink_to("../../chunk")
    put_file(tmp_path, run_url)
    numpy.testing.assert_array_equal(zarr.open_array(f"{run_url}/linked.zarr", mode="r")[:], numpy.arange(1, 9))


@pytest.mark.parametrize("prefix", ["depotfs://", "depotfs:///"])
def test_pyarrow_dataset_at_an_absolute_or_relative_path(run_url: str, prefix: str) -> None:
    filesystem, path = fsspec.filesystem("depotfs"), run_url.removeprefix(prefix)
    expected = pyarrow.table({"step": range(100)})
    pyarrow.dataset.write_dataset(expected, f"{path}/table", format="parquet", filesystem=filesystem)
    assert pyarrow.dataset.dataset(f"{path}/table", filesystem=filesystem).to_table() == expected


@pytest.mark.parametrize("method", ["cat", "rm", "put"])
def test_method_can_be_sent_to_a_worker(method: str) -> None:
    assert cloudpickle.dumps(getattr(fsspec.filesystem("depotfs"), method))


def test_kept_version_is_no_part_of_a_parquet_dataset(run_url: str, tmp_path: Path) -> None:
    pandas.DataFrame({"mass": [1]}).to_parquet(tmp_path / "part-0.parquet")
    subprocess.run(["depotfs", "put", "--remove-source", tmp_path, run_url.removeprefix("depotfs://")], check=True)
    pandas.DataFrame({"mass": [2]}).to_parquet(f"{run_url}/part-0.parquet")
    assert list(pandas.read_parquet(run_url).mass) == [2]
    assert len(fsspec.filesystem("depotfs").glob(f"{run_url}/*")) == 1
    (kept_path,) = fsspec.filesystem("depotfs", partial=True).glob(f"{run_url}/.part-0.parquet.~*~")
    assert list(pandas.read_parquet(f"depotfs://{kept_path}").mass) == [1]
