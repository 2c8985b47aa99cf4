"""Runs one workload: ``workloads.py NAME ROOT STORAGE_OPTIONS``. It prints the seconds and a digest of the result."""

import hashlib
import importlib
import json
import socket
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import dask.array
import fsspec
import h5py
import numpy
import s3fs  # noqa: F401  (so that its import is not timed)
import xarray
import zarr

Options = dict[str, Any] | None
WORKER_COUNT = 4


def open_file(url: str, options: Options) -> Any:
    return fsspec.open(url, **options).open() if options else url


def read_hdf5(url: str, options: Options, selection: Any) -> Any:
    return h5py.File(open_file(url, options), "r")["density"][selection]


def read_attributes(url: str, options: Options) -> Any:
    return [group.attrs["time"] for group in h5py.File(open_file(url, options), "r").values()]


def read_time_series(url: str, options: Options) -> Any:
    with xarray.open_dataset(open_file(url, options), engine="h5netcdf") as series:
        return series["v"][:, 100, 200].values


def find_maximum(url: str, options: Options) -> Any:
    return xarray.open_zarr(url, storage_options=options)["density"].max().compute(num_workers=WORKER_COUNT).values


def read_in_workers(url: str, options: Options) -> Any:
    return dask.array.from_zarr(f"{url}/density", storage_options=options).max().compute()


def write_in_workers(url: str, options: Options) -> Any:
    values = dask.array.random.default_rng(1).random((32, 512, 512), dtype=numpy.float32, chunks=(1, 512, 512))
    url = f"{url}-{uuid.uuid4().hex}"
    array = zarr.create_array(url, shape=values.shape, chunks=(1, 512, 512), dtype="f4", storage_options=options)
    values.store(array, lock=False)
    return array  # it is read back after the clock has stopped


def read_field(url: str, _options: Options) -> Any:
    return sys.modules["yt"].load(url).all_data()["boxlib", "density"]


# Each has its dataset and its function.
WORKLOADS: dict[str, tuple[str, Callable[[str, Options], Any]]] = {
    "h5py-plane": ("checkpoint.h5", partial(read_hdf5, selection=70)),
    "h5py-strided": ("checkpoint.h5", partial(read_hdf5, selection=numpy.s_[:, 256, :])),
    "h5py-attributes": ("groups.h5", read_attributes),
    "xarray-netcdf": ("series.nc", read_time_series),
    "xarray-zarr": ("cube.zarr", find_maximum),
    "zarr-small": ("small.zarr", lambda url, options: zarr.open_array(url, mode="r", storage_options=options)[:]),
    "dask-read": ("cube.zarr", read_in_workers),
    "dask-write": ("written.zarr", write_in_workers),
    "yt": ("plt00010", read_field),
}


def create_bound_socket(source_address: str, _address_info: object) -> socket.socket:
    bound = socket.socket()
    bound.bind((source_address, 0))
    return bound


def main(name: str, root: str, encoded_options: str) -> None:
    options = json.loads(encoded_options)
    if root.startswith("s3://"):
        connector = {"socket_factory": partial(create_bound_socket, options.pop("source_address"))}
        options["config_kwargs"] = {"connector_args": connector, "proxies": {}}
    if name == "yt":  # its import takes seconds
        importlib.import_module("yt").set_log_level("error")
        from yt.frontends import _all  # noqa: F401
    with ProcessPoolExecutor(WORKER_COUNT) as workers:
        if name.startswith("dask"):
            list(workers.map(time.sleep, [0.1] * WORKER_COUNT))
            dask.config.set(scheduler="processes", pool=workers, chunksize=1)
        dataset, run_workload = WORKLOADS[name]
        started_at = time.perf_counter()
        result = run_workload(f"{root}/{dataset}", options)
        print(time.perf_counter() - started_at, hashlib.sha256(numpy.asarray(result).tobytes()).hexdigest())


if __name__ == "__main__":
    main(*sys.argv[1:])
