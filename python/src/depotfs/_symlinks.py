"""Keeps a download from following a symlink that ``depotfs get`` has created, with the remote owner's target."""

import errno
import os
import stat
from pathlib import Path

from depotfs._client import Client, decode_name

# The mark is a time this far after the symlink's ctime (internal/transfer/download/destination/symlinkmarks.go).
MIN_MARK_OFFSET_SECONDS = 365 * 24 * 3600


def is_downloaded_symlink(path: Path) -> bool:
    try:
        status = path.lstat()
    except OSError:
        return False
    mark_time = status.st_ctime + MIN_MARK_OFFSET_SECONDS
    return stat.S_ISLNK(status.st_mode) and max(status.st_atime, status.st_mtime) > mark_time


def is_unchanged_internal_symlink(client: Client, remote_path: str, path: Path, root: Path | None) -> bool:
    """Report whether ``path`` equals the remote symlink, and its target is directly within its parent or ``root``."""
    entry = client.call("stat", remote_path)
    if entry["type"] != "symlink":
        return False
    target = decode_name(entry["destination"])
    try:
        if os.readlink(path) != target or os.path.isabs(target):
            return False
    except OSError:  # another file's thread has removed it
        return False
    resolved_path = Path(os.path.realpath(path))
    directory = root if root is not None and root in path.parents else path.parent
    is_direct = resolved_path == Path(os.path.normpath(path.parent.resolve() / target))  # through no other symlink
    return is_direct and resolved_path.is_relative_to(directory.resolve())


def remove_downloaded_symlinks(client: Client, remote_path: str, destination: Path, root: Path | None) -> None:
    """Remove those in ``destination`` that have a name of ``remote_path``. Raise for one outside ``root``.

    An unchanged symlink within the copy stays, because its target is the copy of the remote target.
    """
    remote_names = remote_path.split("/")
    for path in (*reversed(destination.parents), destination):
        if path.name in remote_names and is_downloaded_symlink(path):
            remote_link_path = remote_path.rsplit("/", len(destination.parts) - len(path.parts))[0]
            if is_unchanged_internal_symlink(client, remote_link_path, path, root):
                continue
            if root not in path.parents:
                message = "This is a symlink that a download has created; remove it, or give its target"
                raise FileExistsError(errno.EEXIST, message, os.fspath(path))
            # Another file's thread may have removed it, and created the directory.
            try:
                path.unlink()
            except OSError:
                if path.is_symlink():
                    raise
