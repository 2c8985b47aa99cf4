"""Transfers between local and remote files."""

import functools
import os
import re
import secrets
from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from glob import has_magic
from pathlib import Path
from typing import Any, BinaryIO

from fsspec.callbacks import Callback
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import isfilelike

from depotfs._cancellation import defer_cancellation, track_temporary_file
from depotfs._client import TRANSFER_BLOCK_SIZE, Client, retry_call
from depotfs._symlinks import remove_downloaded_symlinks


def download_file(client: Client, path: str, destination: Any, callback: Callback, root: Path | None) -> None:
    """``root`` is the destination that the user has given, if ``destination`` is derived from it."""
    try:
        entry = client.open_file(path)
    except IsADirectoryError:
        entry = None
    if not isfilelike(destination):
        with defer_cancellation():
            remove_downloaded_symlinks(client, path, Path(destination).absolute(), root)
    if entry is None:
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


def list_parent_directories(copies: dict[str, str], remote_root: str, root: Path) -> list[list[tuple[str, Path]]]:
    """Return the remote and local path of each directory that contains some of ``copies``, by ascending depth.

    ``copies`` maps remote paths to local ones. ``root`` is included only if it is the copy of ``remote_root``.
    """
    levels: dict[int, dict[Path, str]] = defaultdict(dict)
    for remote_path, local_path in {(os.path.dirname(key), os.path.dirname(value)) for key, value in copies.items()}:
        path = Path(local_path)
        while root in path.parents or (path, remote_path) == (root, remote_root):
            levels[len(path.parts)][path] = remote_path
            path, remote_path = path.parent, os.path.dirname(remote_path)
    return [[(remote_path, path) for path, remote_path in levels[depth].items()] for depth in sorted(levels)]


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
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path = path.with_name(f".depotfs-{secrets.token_hex(8)}")
        with track_temporary_file(temporary_path):
            with defer_cancellation():
                output = open(temporary_path, "xb", opener=create_file)  # noqa: SIM115
            with output:
                if path.exists():
                    temporary_path.chmod(path.stat().st_mode & 0o777)
                yield output
            with defer_cancellation():
                temporary_path.replace(path)


def find_source_root(argument: str) -> Path:
    """Return the path that precedes what an argument of ``put`` selects. ``"a/"`` selects the entries of ``a``.

    It keeps each ``..``, as do the paths that fsspec lists, because one after a symlink cannot be removed lexically.
    """
    if has_magic(argument) and not os.path.lexists(LocalFileSystem._strip_protocol(argument)):
        argument = (os.path.dirname(re.split(r"[*?[]", argument)[0]) or ".") + "/"
    path = Path(LocalFileSystem._strip_protocol(argument))
    return path if argument.endswith("/") else path.parent


def get_upload_permissions(source: str, source_roots: Collection[Path]) -> int:
    """Return 644, less the read bits that ``source`` lacks, or that a directory between it and a root denies."""
    if not os.path.isfile(source):
        return 0o644
    permissions = 0o600 | os.stat(source).st_mode & 0o044
    directories, roots = Path(source).absolute().parents, set()
    for directory in directories:
        if directory in source_roots:
            roots.add(directory)
        if roots and directory.name == "..":  # any further root belongs to another element of a list
            break
    for directory in directories:
        if not roots.isdisjoint(directory.parents) and directory not in roots:
            permissions &= 0o600 | (directory.stat().st_mode & 0o011) << 2
    return permissions


def get_directory_permissions(source: str, source_roots: Collection[Path]) -> str | bool:
    """Return the octal mode for the copy of ``source``, or False for the default, 755, which a root always gets."""
    mode = 0o755 if Path(source).absolute() in source_roots else 0o700 | os.stat(source).st_mode & 0o055
    return mode != 0o755 and f"{mode:o}"


def check_directories_readable(directories: Collection[str]) -> None:
    """fsspec's ``find`` takes a directory that it cannot list or search for an empty one."""
    for directory in sorted(directories):
        with suppress(FileNotFoundError), os.scandir(directory) as entries:
            if (entry := next(entries, None)) is not None:
                entry.stat(follow_symlinks=False)


def upload_file(
    client: Client, source: str, path: str, mode: str, callback: Callback, source_roots: Collection[Path]
) -> None:
    def read_blocks() -> Iterator[bytes]:
        with open(source, "rb") as local_file:
            callback.absolute_update(0)
            while block := local_file.read(TRANSFER_BLOCK_SIZE):
                yield block
                callback.relative_update(len(block))

    if os.path.isdir(source):
        with defer_cancellation():
            client.call("mkdir", path)
        return
    size = os.path.getsize(source)
    callback.set_size(size)
    is_idempotent = mode == "wb" and os.path.isfile(source)  # a pipe cannot be read again
    permissions = f"{get_upload_permissions(source, source_roots):o}"
    retry_call(lambda: client.write_file(path, mode, size, read_blocks(), permissions=permissions), is_idempotent)
