"""Transactions whose rollback also undoes removals."""

import errno
from typing import Any

from fsspec.transaction import Transaction

from depotfs._client import decode_name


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
        super().complete(commit)
        failures = []
        for removal in [] if commit else reversed(removals):
            try:
                client.call_once("restore", decode_name(removal["path"]), id=removal["trash_id"])
            except OSError as error:
                failures.append(f"{decode_name(removal['path'])!r}: {error}")
        if failures:
            raise OSError(errno.EIO, f"The rollback has not restored from the trash {'; '.join(failures)}")
