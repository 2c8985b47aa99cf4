"""Keeps the saved matches of a pattern from being read as all of its matches."""

import errno
import posixpath
import re
from collections.abc import Collection
from glob import has_magic

from fsspec.utils import glob_translate

from depotfs._parquet import UNFINISHED_MARKER_NAME


def check_matches_finished(pattern: str, matches: Collection[str], listed_paths: Collection[str]) -> None:
    """Raise ENODATA if an upload can add a match. ``listed_paths`` are all paths that the search has listed.

    A marker among ``matches`` fails the read by itself, after the saved files.
    """
    if any(posixpath.basename(path) == UNFINISHED_MARKER_NAME for path in matches):
        return
    components = pattern.split("/")
    directories = [
        posixpath.dirname(path) for path in listed_paths if posixpath.basename(path) == UNFINISHED_MARKER_NAME
    ]
    for index, component in enumerate(components if directories else ()):
        parents = components[: index + 1] if component == "**" else components[:index]
        marker_pattern = re.compile(glob_translate("/".join([*parents, UNFINISHED_MARKER_NAME])))
        for directory in directories:
            can_add_match = has_magic(component) or posixpath.join(directory, component) not in listed_paths
            if can_add_match and marker_pattern.match(posixpath.join(directory, UNFINISHED_MARKER_NAME)):
                message = f"{pattern!r} selects from an unfinished directory; partial=True reads what is saved"
                raise OSError(errno.ENODATA, message, directory)
