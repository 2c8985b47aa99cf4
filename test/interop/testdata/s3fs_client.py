"""Runs one operation of s3fs, or of zarr 2 through s3fs, on the URL of an object or an array."""

import sys

import s3fs  # type: ignore[import-not-found,import-untyped,unused-ignore]
import zarr  # type: ignore[import-not-found,import-untyped,unused-ignore]


def append_nothing(url: str) -> None:
    s3fs.S3FileSystem().open(url, "ab").close()


def write_array(url: str) -> None:
    zarr.open_array(url, mode="w", shape=2, chunks=1, dtype="i4", fill_value=0)[:] = [1, 2]


def print_array(url: str) -> None:
    array = zarr.open_array(url, mode="r")
    try:
        print(array[:].tolist())
    except Exception as error:  # any failure is better than a wrong value
        print("error:", error)


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2])
