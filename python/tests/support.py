"""Helpers that several tests share."""

import fcntl
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from fsspec.callbacks import Callback

from depotfs import DepotFileSystem


def run_depotfs(*arguments: str | os.PathLike[str], input: bytes = b"") -> bytes:
    return subprocess.check_output(["depotfs", "--quiet", *arguments], input=input)


def read_unclosed_files(url: str) -> list[bytes]:
    filesystem, (directory, name) = DepotFileSystem(partial=True), os.path.split(url)
    return [filesystem.cat_file(path) for path in filesystem.glob(f"{directory}/.{name}.~unclosed-*~")]


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@contextmanager
def block_reads(path: Path) -> Iterator[Callable[[], None]]:
    """Hold a lease on a local file, as a file server does. A put saves the other files, and waits for this one."""
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    try:
        with path.open("r+b") as file:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            yield file.close
    finally:
        signal.signal(signal.SIGIO, previous_handler)


class ProgressHook(Callback):
    """Calls ``action`` once, when a transfer has moved its first bytes."""

    def __init__(self, action: Callable[[], object]) -> None:
        super().__init__()
        self._actions = [action]

    def relative_update(self, inc: int = 1) -> None:
        if self._actions:
            self._actions.pop()()
