"""Keeps a download from following a symlink that ``depotfs get`` has created, with the remote owner's target."""

import errno
import os
import stat
from pathlib import Path

# The mark is a time this far after the symlink's ctime (internal/transfer/download/destination/symlinkmarks.go).
MIN_MARK_OFFSET_SECONDS = 365 * 24 * 3600


def is_downloaded_symlink(path: Path) -> bool:
    try:
        status = path.lstat()
    except OSError:
        return False
    mark_time = status.st_ctime + MIN_MARK_OFFSET_SECONDS
    return stat.S_ISLNK(status.st_mode) and max(status.st_atime, status.st_mtime) > mark_time


def remove_downloaded_symlinks(remote_path: str, destination: Path, root: Path | None) -> None:
    """Remove those in ``destination`` that have a name of ``remote_path``. Raise for one outside ``root``."""
    remote_names = remote_path.split("/")
    for path in (*reversed(destination.parents), destination):
        if path.name in remote_names and is_downloaded_symlink(path):
            if root not in path.parents:
                message = "This is a symlink that a download has created; remove it, or give its target"
                raise FileExistsError(errno.EEXIST, message, os.fspath(path))
            # Another file's thread may have removed it, and created the directory.
            try:
                path.unlink()
            except OSError:
                if path.is_symlink():
                    raise
