"""Helpers that several tests share."""

import os
import subprocess
import sys
import time
from collections.abc import Callable

import pytest
from fsspec.callbacks import Callback

needs_monitoring = pytest.mark.xfail(
    sys.version_info < (3, 12), strict=True, raises=AssertionError, reason="Python 3.11 lacks sys.monitoring"
)


def run_depotfs(*arguments: str | os.PathLike[str], input: bytes = b"") -> bytes:
    return subprocess.check_output(["depotfs", "--quiet", *arguments], input=input)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class ProgressHook(Callback):
    """Calls ``action`` once, when a transfer has moved its first bytes."""

    def __init__(self, action: Callable[[], object]) -> None:
        super().__init__()
        self._actions = [action]

    def relative_update(self, inc: int = 1) -> None:
        if self._actions:
            self._actions.pop()()
