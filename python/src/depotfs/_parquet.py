"""Keeps a part of a Parquet dataset from being read as the whole."""

import errno
import posixpath
from collections.abc import Collection

UNFINISHED_MARKER_NAME = "!UNFINISHED"
# dask reads the results of find that have one of these suffixes, and so never the marker.
PARQUET_SUFFIXES = (".parq", ".parquet", ".pq")


def check_dataset_finished(paths: Collection[str]) -> None:
    """Raise ENODATA if ``paths``, the files of a tree, include a Parquet file and an unfinished marker."""
    marker = next((path for path in paths if posixpath.basename(path) == UNFINISHED_MARKER_NAME), None)
    if marker and any(path.endswith(PARQUET_SUFFIXES) for path in paths):
        message = "The Parquet dataset is unfinished; the storage option partial=True reads what is saved"
        raise OSError(errno.ENODATA, message, posixpath.dirname(marker))
