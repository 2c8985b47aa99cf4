"""Open files."""

import atexit
import errno
import io
import os
import sys
import warnings
from contextvars import Context
from typing import Any
from weakref import WeakValueDictionary

from fsspec import AbstractFileSystem
from fsspec.spec import AbstractBufferedFile

from depotfs._client import Client, Request
from depotfs._monitoring import CallerMonitor
from depotfs._unwinding import (
    CallingTask,
    can_be_suppressed,
    get_propagating_error,
    get_uncaught_error,
    is_explicit_write,
    is_implicit_cleanup,
    is_library_exit,
)

# The agent caches and reads ahead. This buffer only saves a request for each tiny read.
READ_BUFFER_SIZE = 32 << 10
# A file that fits is sent at close, in one request that can be repeated if the agent dies.
WRITE_BUFFER_SIZE = 32 << 20


class FileReader(AbstractBufferedFile):
    """Reads the version of a file that ``entry`` describes, after pickling too."""

    DEFAULT_BLOCK_SIZE = READ_BUFFER_SIZE

    def __init__(self, filesystem: AbstractFileSystem, entry: dict[str, Any], options: dict[str, Any]) -> None:
        self._client: Client = filesystem.client
        self._options = options
        self.details = entry
        super().__init__(filesystem, entry["name"], "rb", **options)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._client.read_range(self.details, start, end)

    def __reduce__(self) -> tuple[Any, ...]:
        return FileReader, (self.fs, self.details, self._options), {"loc": self.loc}


class FileWriter(AbstractBufferedFile):
    """Saves a file atomically when it is closed, or when its transaction is committed.

    A file that is closed because of an exception is discarded. ``conditions`` are arguments of the write request.
    """

    DEFAULT_BLOCK_SIZE = WRITE_BUFFER_SIZE

    def __init__(
        self, filesystem: AbstractFileSystem, path: str, mode: str, conditions: dict[str, str], **options: Any
    ) -> None:
        self._client: Client = filesystem.client
        self._pid = self._last_writer_pid = os.getpid()
        self._conditions = conditions
        self._handled_error: BaseException | None = sys.exception()
        self._handled_traceback: object = sys.exc_info()[2]
        self._errors_before_open = (self._handled_error, get_uncaught_error())
        self._opening_task = CallingTask()
        self._callers = CallerMonitor()
        self._is_finalizing = False
        self._request: Request | None = None
        self._last_chunk = b""
        self._is_discarded = self.is_saved = False
        super().__init__(filesystem, path, mode, **options)
        _writers[id(self)] = self

    def write(self, data: Any) -> int:
        self._last_writer_pid = os.getpid()
        self.record_write()
        return int(super().write(data))

    def record_write(self) -> None:
        """Forget the exceptions after which the program has gone on writing. Closing a wrapper writes too."""
        if self._callers.has_failed and not self._is_finalizing and is_explicit_write():
            self._callers.raising_frames.clear()

    def close(self) -> None:
        if self.closed:
            return
        if self._pid != os.getpid():  # a forked child must not save its parent's file
            self.discard()
            if self._last_writer_pid == os.getpid() and not self._is_finalizing:
                raise OSError(errno.EBADF, "Only the process that has opened a file can save it", self.path)
        elif self._is_finalizing and self._may_be_incomplete():
            self._discard_unclosed()
        elif (error := get_propagating_error()) is not None and self._was_raised_since_open(error):
            self.discard()
            error.add_note(f"depotfs has not saved {self.path!r}, because this exception was raised while it was open")
            if can_be_suppressed(error):  # the block must not end normally without its file
                raise error
        elif self._callers.has_failed and is_implicit_cleanup():
            self.discard()
            raise OSError(errno.ECANCELED, "The file was not saved, because an exception has abandoned it", self.path)
        else:
            super().close()

    def _may_be_incomplete(self) -> bool:
        has_failed = self._callers.has_failed or self._is_new_error(get_uncaught_error())
        return has_failed or self.loc == 0 or self._opening_task.has_ended()

    def _was_raised_since_open(self, error: BaseException) -> bool:
        """A failed ``Future`` raises one object at each call, which extends its traceback."""
        if error is not self._handled_error:
            return True
        return error.__traceback__ is not self._handled_traceback and is_library_exit(error)

    def _is_new_error(self, error: BaseException | None) -> bool:
        return error is not None and all(error is not earlier for earlier in self._errors_before_open)

    def _discard_unclosed(self) -> None:
        self.discard()
        warnings.warn(f"depotfs has not saved {self.path!r}, because it was not closed", RuntimeWarning, stacklevel=1)

    def _upload_chunk(self, final: bool = False) -> None:
        self._check_not_discarded()
        if final:
            self._last_chunk = self.buffer.getvalue()
            if self.autocommit:
                self._save_file()
        else:
            self._send_chunk(self.buffer.getvalue())

    def _send_chunk(self, data: bytes) -> Request:
        try:
            self._request = self._request or Request(
                self._client.agent, "write", self.path, mode=self.mode, **self._conditions
            )
            self._request.send_chunk(data)
        except BaseException:
            self._abort_upload()  # a later close must not save a file with a gap
            raise
        return self._request

    def _save_file(self) -> None:
        self._check_not_discarded()
        data, self._last_chunk = self._last_chunk, b""
        if self._request is None:
            # The garbage collector can run this in the context of an unrelated call that was cancelled.
            Context().run(self._client.write_bytes, self.path, self.mode, data, **self._conditions)
        else:
            self._send_chunk(data).read_reply()
        self.is_saved = True

    def _abort_upload(self) -> None:
        self._is_discarded = True
        if self._request is not None:
            self._request.close()

    def _check_not_discarded(self) -> None:
        if self._is_discarded:
            raise OSError(errno.EIO, "The file was not saved, because an earlier write failed", self.path)

    def commit(self) -> None:
        if self.autocommit:
            return self.close()
        self.autocommit: bool = True  # a second commit must not save an empty file
        if self.closed or self.forced:  # otherwise it is incomplete, and close saves it
            self._save_file()

    def discard(self) -> None:
        self._abort_upload()
        self.closed: bool = True
        self.autocommit = True  # the commit of its transaction skips it

    def _dealloc_warn(self, _source: object) -> None:
        """Record that a finalizer calls ``close``. That of ``io.TextIOWrapper`` calls this method first."""
        self._is_finalizing = True

    def __del__(self) -> None:
        self._dealloc_warn(self)
        if not self._is_discarded:
            super().__del__()


class TextWriter(io.TextIOWrapper):
    """Has an ``__exit__`` method whose arguments ``FileWriter.close`` can read."""

    def write(self, text: str, /) -> int:
        buffer: Any = self.buffer
        buffer.record_write()
        return super().write(text)

    def __exit__(self, *_exception_info: object) -> None:
        self.close()


# The key is the object's ID, because fsspec's hash of a file can send a request.
_writers: WeakValueDictionary[int, FileWriter] = WeakValueDictionary()


@atexit.register
def discard_failed_writers() -> None:
    """Discard the files that an uncaught exception has left open. Python clears it before it runs their finalizers."""
    for writer in list(_writers.values()):
        if not writer.closed and writer._is_new_error(get_uncaught_error()):
            writer._discard_unclosed()
