"""Transfers of single files between this process and the agent, which also serve file objects, devices and pipes."""

import errno
import functools
import os
import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO

from fsspec.callbacks import Callback
from fsspec.utils import isfilelike

from depotfs._cancellation import defer_cancellation, track_temporary_file
from depotfs._client import TRANSFER_BLOCK_SIZE, Client, retry_call


def get_default_permissions() -> str:
    """Return the octal permissions that the umask allows."""
    with suppress(OSError), open("/proc/self/status", "rb") as status:
        if match := re.search(rb"\nUmask:\s*(\d+)", status.read()):
            return f"{0o777 & ~int(match[1], 8):o}"
    umask = os.umask(0o077)  # elsewhere, only setting it reads it; meanwhile other threads create private files
    os.umask(umask)
    return f"{0o777 & ~umask:o}"


def download_file(client: Client, path: str, destination: Any, callback: Callback, follow_local_links: bool) -> None:
    """For a directory, only create an empty one that is no more open."""
    if not (
        follow_local_links or isfilelike(destination) or Path(destination).absolute() == Path(destination).resolve()
    ):
        client.call("check-links", path, local=Path(destination).absolute())
    try:
        entry = client.open_file(path)
    except IsADirectoryError:
        if not os.path.isdir(destination):
            remote_mode = client.call("stat", path, follow=True)["mode"]
            with defer_cancellation():
                os.makedirs(destination, 0o700 | remote_mode & 0o055 | (remote_mode & 0o044) >> 1, exist_ok=True)
        return
    callback.set_size(entry["size"])
    with open_destination(destination, entry["mode"]) as output:
        for block in client.read_blocks(entry, 0, entry["size"], TRANSFER_BLOCK_SIZE):
            with defer_cancellation():
                output.write(block)
            callback.relative_update(len(block))


@contextmanager
def open_destination(destination: Any, remote_mode: int) -> Iterator[BinaryIO]:
    """Open a file object, a device or a regular file. A regular file gets its name only once it is complete.

    A new file gives its group, or others, no permissions unless ``remote_mode`` lets them read.
    """
    read_bits = remote_mode & 0o044
    create_file = functools.partial(os.open, mode=0o600 | read_bits | read_bits >> 1)
    if isfilelike(destination):
        yield destination
    elif os.path.exists(destination) and not os.path.isfile(destination):
        with open(destination, "wb") as output:
            yield output
    else:
        path = Path(destination).resolve()
        changed_directories = [path.parent, *(parent.parent for parent in path.parents if not parent.exists())]
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path = path.with_name(f".depotfs-{secrets.token_hex(8)}")
        with track_temporary_file(temporary_path):
            with defer_cancellation():
                output = open(temporary_path, "xb", opener=create_file)  # noqa: SIM115
            with output:
                if path.exists():
                    temporary_path.chmod(path.stat().st_mode & 0o777)
                yield output
                output.flush()
                os.fsync(output.fileno())
            with defer_cancellation():
                temporary_path.replace(path)
        for directory in changed_directories:
            sync_directory(directory)


def sync_directory(directory: Path) -> None:
    """Do nothing if ``directory`` may not be read, or its file system cannot sync one."""
    try:
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EINVAL, errno.ENOTSUP):
            raise


def upload_file(client: Client, source: str, path: str, mode: str, callback: Callback) -> None:
    """For a directory, only create an empty one. Either is no more open than its source."""

    def read_blocks() -> Iterator[bytes]:
        with open(source, "rb") as local_file:
            callback.absolute_update(0)
            while block := local_file.read(TRANSFER_BLOCK_SIZE):
                yield block
                callback.relative_update(len(block))

    status, is_regular = os.stat(source), os.path.isfile(source)
    if os.path.isdir(source):
        with defer_cancellation():
            client.call("mkdir", path, permissions=f"{status.st_mode & 0o777:o}", restrict=True)
        return
    permissions = f"{status.st_mode & 0o777:o}" if is_regular else get_default_permissions()
    callback.set_size(status.st_size)
    is_idempotent = mode == "wb" and is_regular  # a pipe cannot be read again
    retry_call(
        lambda: client.write_file(path, mode, status.st_size, read_blocks(), permissions=permissions), is_idempotent
    )
