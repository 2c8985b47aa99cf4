"""Transactions whose rollback also undoes removals."""

import errno
import os
import posixpath
import warnings
from contextvars import ContextVar
from pathlib import PurePosixPath
from typing import Any

from fsspec.transaction import Transaction

from depotfs._client import Client, decode_name, to_absolute_path

# The transactions that this context has started. zarr's event loop runs its calls in copies of the caller's context.
_transactions: ContextVar[tuple["RestoringTransaction", ...]] = ContextVar("depotfs_transactions", default=())


def check_no_enclosing_transaction() -> None:
    """Refuse a change through an instance that a library has made for itself, which the rollback would not undo."""
    if any(transaction.pid == os.getpid() for transaction in _transactions.get()):
        message = "A transaction does not cover another file system instance, such as zarr's; write outside it, and mv"
        raise OSError(errno.ENOTSUP, message)


class RestoringTransaction(Transaction):
    """A removal takes effect at once, so that later calls see it. The rollback restores it from the trash.

    ``removals`` has the agent's replies, oldest first. ``saved_paths`` has the writes that no rollback undoes.
    ``sibling_names`` has the names in each directory after the first removal from it.
    """

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.pid: int | None = None  # of the process in which it is running
        self.removals: list[dict[str, Any]] = []
        self.saved_paths: list[str] = []
        self.sibling_names: dict[str, list[str]] = {}

    def start(self) -> None:
        super().start()
        self.removals, self.saved_paths, self.sibling_names = [], [], {}  # those of a parent process
        _transactions.set((*(other for other in _transactions.get() if other.pid), self))
        self.pid = os.getpid()

    def complete(self, commit: bool = True) -> None:
        client, files, removals, self.removals = self.fs.client, list(self.files), self.removals, []
        self.pid = None
        try:
            super().complete(commit)
        except BaseException:
            commit = False
            raise
        finally:
            if not commit:
                saved_paths = self.saved_paths + [file.path for file in files if file.is_saved]
                restore_removals(client, removals, saved_paths, self.sibling_names)


def restore_removals(
    client: Client, removals: list[dict[str, Any]], saved_paths: list[str], sibling_names: dict[str, list[str]]
) -> None:
    """Nothing returns to a directory in which a write has added or replaced an entry. That would mix two versions."""
    saved = {PurePosixPath(posixpath.normpath(to_absolute_path(path))) for path in saved_paths}
    siblings = {PurePosixPath(directory, name) for directory, names in sibling_names.items() for name in names}
    siblings -= {PurePosixPath(decode_name(removal["path"])) for removal in removals}
    changed_entries = saved | ({parent for path in saved for parent in path.parents[:-1]} - siblings)
    changed_directories = {path.parent for path in changed_entries}
    failures, skipped = [], []
    for removal in reversed(removals):
        path = PurePosixPath(decode_name(removal["path"]))
        is_replaced = path.parent in changed_directories or not saved.isdisjoint(path.parents)
        try:
            if is_replaced or not client.call_once("restore", str(path), id=removal["trash_id"]):
                saved.add(path)
                skipped.append(str(path))
        except OSError as error:
            failures.append(f"{str(path)!r}: {error}")
    if skipped:
        message = f"depotfs leaves {skipped} in the trash, because other files have been saved there"
        warnings.warn(message, RuntimeWarning, stacklevel=1)
    if failures:
        raise OSError(errno.EIO, f"The rollback has not restored from the trash {'; '.join(failures)}")
