"""Keeps a call that has raised an exception from changing anything afterwards, although its threads still run."""

import asyncio
import errno
import functools
import threading
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar, copy_context
from pathlib import Path
from typing import Any


class CancelScope:
    """The changes of one call, in all its tasks and threads."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._is_cancelled = False
        self._change_count = 0
        self.temporary_paths: set[Path] = set()

    @contextmanager
    def track_change(self) -> Iterator[None]:
        with self._condition:
            if self._is_cancelled:
                raise OSError(errno.ECANCELED, "The call was cancelled")
            self._change_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._change_count -= 1
                self._condition.notify_all()

    def refuse_changes(self) -> None:
        with self._condition:
            self._is_cancelled = True

    def wait_for_changes(self) -> None:
        """Also remove the temporary files, because the process may end before the threads that write them."""
        with self._condition:
            self._condition.wait_for(lambda: self._change_count == 0)
        for path in self.temporary_paths.copy():
            with suppress(OSError):
                path.unlink()


_scopes: ContextVar[tuple[CancelScope, ...]] = ContextVar("depotfs_cancel_scopes", default=())


@contextmanager
def open_cancel_scope() -> Iterator[CancelScope]:
    """Add a scope to the current context, which tasks inherit."""
    scope = CancelScope()
    token = _scopes.set((*_scopes.get(), scope))
    try:
        yield scope
    finally:
        _scopes.reset(token)


@contextmanager
def defer_cancellation() -> Iterator[None]:
    """Enclose a change that cannot be undone. It raises ECANCELED in a cancelled call, and delays a cancellation."""
    with ExitStack() as stack:
        for scope in _scopes.get():
            stack.enter_context(scope.track_change())
        yield


@contextmanager
def track_temporary_file(path: Path) -> Iterator[None]:
    """Remove ``path`` at the end of the block, or before that if the call is cancelled."""
    scopes = _scopes.get()
    for scope in scopes:
        scope.temporary_paths.add(path)
    try:
        yield
    finally:
        path.unlink(missing_ok=True)
        for scope in scopes:
            scope.temporary_paths.discard(path)


def check_not_cancelled() -> None:
    with defer_cancellation():
        pass


def cancel_on_error(method: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap a blocking method. fsspec leaves its coroutine running after a KeyboardInterrupt."""

    @functools.wraps(method)
    def call_method(*args: Any, **kwargs: Any) -> Any:
        with open_cancel_scope() as scope:
            try:
                return method(*args, **kwargs)
            except BaseException:
                scope.refuse_changes()
                scope.wait_for_changes()
                raise

    return call_method


async def run_in_thread(call: Callable[[], Any]) -> Any:
    """Like ``asyncio.to_thread``, whose executor has few threads and refuses work once the main thread has ended.

    If it is cancelled, ``call`` begins no other change, and one that is in progress is awaited.
    """
    with open_cancel_scope() as scope:
        result = start_thread(call)
    try:
        return await result
    except asyncio.CancelledError:
        scope.refuse_changes()
        await start_thread(scope.wait_for_changes)
        raise


def start_thread(call: Callable[[], Any]) -> Awaitable[Any]:
    future: Future[Any] = Future()
    future.set_running_or_notify_cancel()

    def run_call() -> None:
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=copy_context().run, args=(run_call,), daemon=True).start()
    return asyncio.wrap_future(future)
