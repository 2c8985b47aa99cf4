"""Keeps a download from following a symlink that ``depotfs get`` has created, with the remote owner's target."""

import errno
import os
import posixpath
import secrets
import stat
import time
from pathlib import Path

from depotfs._cancellation import defer_cancellation, track_temporary_file
from depotfs._client import Client, decode_name

# The mark is a time this far after the symlink's ctime (internal/transfer/download/destination/symlinkmarks.go).
MIN_MARK_OFFSET_SECONDS = 365 * 24 * 3600
MARK_OFFSET_SECONDS = 10 * MIN_MARK_OFFSET_SECONDS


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


def update_downloaded_symlinks(client: Client, copies: dict[str, str], root: Path) -> dict[str, str]:
    """Give each downloaded symlink its remote target, if that is among ``copies``, which maps remote to local paths.

    Return the other copies, without those below such a symlink.
    """
    updated_prefixes: tuple[str, ...] = ()
    remaining_copies = {}
    for remote_path, local_path in sorted(copies.items()):
        if remote_path.startswith(updated_prefixes):
            continue
        if is_downloaded_symlink(Path(local_path)) and update_symlink(client, remote_path, copies, root):
            updated_prefixes += (remote_path + "/",)
        else:
            remaining_copies[remote_path] = local_path
    return remaining_copies


def update_symlink(client: Client, remote_path: str, copies: dict[str, str], root: Path) -> bool:
    """Report whether the copy of ``remote_path`` is now a symlink to the copy of its target."""
    path, entry = Path(copies[remote_path]), client.call("stat", remote_path)
    if entry["type"] != "symlink":
        return False
    target = decode_name(entry["destination"])
    remote_target = posixpath.normpath(posixpath.join(posixpath.dirname(remote_path), target))
    if os.path.isabs(target) or remote_target not in copies:
        return False
    with defer_cancellation():
        remove_downloaded_symlinks(client, posixpath.dirname(remote_path), path.parent, root)
    # A ".." after another symlink can lead elsewhere, on either side.
    if (
        not is_downloaded_symlink(path)
        or os.path.realpath(path.parent / target) != os.path.realpath(copies[remote_target])
        or client.call("stat", remote_path, follow=True) != client.call("stat", remote_target, follow=True)
    ):
        return False
    if os.readlink(path) != target:
        temporary_path = path.with_name(f".depotfs-{secrets.token_hex(8)}")
        with track_temporary_file(temporary_path), defer_cancellation():
            temporary_path.symlink_to(target)
            os.utime(temporary_path, (time.time() + MARK_OFFSET_SECONDS, entry["mtime"]), follow_symlinks=False)
            temporary_path.replace(path)
    return True
