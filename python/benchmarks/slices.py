"""Times h5py slices and zarr chunks through this package, the mount, and s3fs on MinIO. It checks every value.

``go run ./bench/read -python`` starts the servers and runs both steps of this program.
"""

import argparse
import socket
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any, BinaryIO

import fsspec
import h5py
import numpy
import s3fs
import zarr

SHAPE = (256, 512, 512)  # 256 MiB of float32
CHUNK_SHAPE = (64, 64, 64)  # 1 MiB
SAMPLE_COUNT = 8
MINIO_CREDENTIAL = "minioadmin"

Selection = tuple[int | slice, ...]


def write_data(arguments: argparse.Namespace) -> None:
    density = numpy.random.default_rng().random(SHAPE, dtype=numpy.float32)
    with h5py.File(f"{arguments.source}/chk.h5", "w") as checkpoint:
        checkpoint["density"] = density
    zarr.create_array(f"{arguments.source}/plot.zarr", data=density, chunks=CHUNK_SHAPE, compressors=None)


def connect_to_minio(endpoint: str, source_address: str, **options: Any) -> s3fs.S3FileSystem:
    def create_socket(_address_info: object) -> socket.socket:
        bound = socket.socket()
        bound.bind((source_address, 0))
        return bound

    return s3fs.S3FileSystem(
        key=MINIO_CREDENTIAL,
        secret=MINIO_CREDENTIAL,
        endpoint_url=f"http://{endpoint}",
        config_kwargs={"connector_args": {"socket_factory": create_socket}, "proxies": {}},
        **options,
    )


def open_zarr_array(filesystem: fsspec.AbstractFileSystem, path: str) -> zarr.Array:
    asynchronous = type(filesystem)(asynchronous=True, **filesystem.storage_options)
    return zarr.open_array(zarr.storage.FsspecStore(asynchronous, path=path, read_only=True), mode="r")


class Timings:
    """The milliseconds that each kind of read took through one way in."""

    def __init__(self, expected: numpy.ndarray) -> None:
        self._expected = expected
        self._milliseconds: dict[str, list[float]] = defaultdict(list)

    def time_call(self, name: str, call: Callable[[], Any]) -> Any:
        started_at = time.perf_counter()
        result = call()
        self._milliseconds[name].append(1000 * (time.perf_counter() - started_at))
        return result

    def time_read(self, name: str, array: Any, selection: Selection) -> None:
        numpy.testing.assert_array_equal(self.time_call(name, lambda: array[selection]), self._expected[selection])

    def time_h5py(self, open_file: Callable[[], BinaryIO | str]) -> None:
        with self.time_call("h5py open", lambda: h5py.File(open_file(), "r")) as checkpoint:
            for index in numpy.random.default_rng().choice(range(64, SHAPE[0]), SAMPLE_COUNT, replace=False):
                self.time_read("h5py 1 MiB plane", checkpoint["density"], (int(index),))
            self.time_read("h5py 64 MiB slab", checkpoint["density"], (slice(0, 64),))

    def time_zarr(self, array: zarr.Array) -> None:
        for index in range(SAMPLE_COUNT):
            self.time_read(
                "zarr 1 MiB chunk", array, (slice(64, 128), slice(0, 64), slice(64 * index, 64 * index + 64))
            )
        self.time_read("zarr 64 chunks", array, (slice(0, 64),))

    def format_medians(self) -> str:
        return ", ".join(f"{name} {statistics.median(values):.0f} ms" for name, values in self._milliseconds.items())


def measure_reads(arguments: argparse.Namespace) -> None:
    with h5py.File(f"{arguments.source}/chk.h5") as checkpoint:
        expected = checkpoint["density"][:]
    local_minio = connect_to_minio(arguments.minio, arguments.minio.split(":")[0])
    local_minio.makedirs("run", exist_ok=True)
    local_minio.put(arguments.source + "/", "run", recursive=True)

    filesystems = {
        "package": fsspec.filesystem("depotfs", config=arguments.config, executable=arguments.executable),
        "MinIO, s3fs defaults": connect_to_minio(arguments.minio, arguments.reader_address),
        "MinIO, 1 MiB blocks": connect_to_minio(
            arguments.minio, arguments.reader_address, default_block_size=1 << 20, default_cache_type="blockcache"
        ),
    }
    for name, filesystem in filesystems.items():
        timings = Timings(expected)
        timings.time_h5py(lambda filesystem=filesystem: filesystem.open("run/chk.h5"))
        timings.time_zarr(open_zarr_array(filesystem, "run/plot.zarr"))
        print(f"{name}: {timings.format_medians()}", flush=True)
    timings = Timings(expected)
    timings.time_h5py(lambda: f"{arguments.mount}/chk.h5")
    timings.time_zarr(zarr.open_array(f"{arguments.mount}/plot.zarr", mode="r"))
    print(f"mount: {timings.format_medians()}")


def main() -> None:
    steps = {"write": write_data, "measure": measure_reads}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=steps)
    for name in ("source", "mount", "config", "executable", "minio", "reader-address"):
        parser.add_argument(f"--{name}")
    arguments = parser.parse_args()
    steps[arguments.step](arguments)


if __name__ == "__main__":
    main()
