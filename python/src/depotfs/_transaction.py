"""Transactions whose rollback also undoes removals."""

import errno
from typing import Any

from fsspec.transaction import Transaction

from depotfs._client import Client, decode_name


class RestoringTransaction(Transaction):
    """A removal takes effect at once, so that later calls see it. The rollback restores it from the trash.

    ``removals`` has the agent's replies, oldest first.
    """

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.removals: list[dict[str, Any]] = []

    def start(self) -> None:
        super().start()
        self.removals = []  # those of a parent process

    def complete(self, commit: bool = True) -> None:
        client, removals, self.removals = self.fs.client, self.removals, []
        try:
            super().complete(commit)
        except BaseException:
            commit = False
            raise
        finally:
            if not commit:
                restore_removals(client, removals)


def restore_removals(client: Client, removals: list[dict[str, Any]]) -> None:
    """Nothing returns to a path at which other files have been saved, or below it. That would mix two versions."""
    failures: list[str] = []
    skipped_prefixes: tuple[str, ...] = ()
    for removal in reversed(removals):
        path = decode_name(removal["path"])
        try:
            if f"{path}/".startswith(skipped_prefixes) or not client.call_once("restore", path, id=removal["trash_id"]):
                skipped_prefixes += (f"{path}/",)
        except OSError as error:
            failures.append(f"{path!r}: {error}")
    if failures:
        raise OSError(errno.EIO, f"The rollback has not restored from the trash {'; '.join(failures)}")
