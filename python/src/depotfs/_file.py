"""Open files."""

import errno
import os
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.spec import AbstractBufferedFile

from depotfs._client import Client, Request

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
    """Saves a file atomically when it is closed, or when its transaction is committed."""

    DEFAULT_BLOCK_SIZE = WRITE_BUFFER_SIZE

    def __init__(self, filesystem: AbstractFileSystem, path: str, mode: str, **options: Any) -> None:
        self._client: Client = filesystem.client
        self._pid = os.getpid()
        self._request: Request | None = None
        self._last_chunk = b""
        self._is_discarded = False
        super().__init__(filesystem, path, mode, **options)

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
            self._request = self._request or Request(self._client.agent, "write", self.path, mode=self.mode)
            self._request.send_chunk(data)
        except BaseException:
            self._abort_upload()  # a later close must not save a file with a gap
            raise
        return self._request

    def _save_file(self) -> None:
        self._check_not_discarded()
        data, self._last_chunk = self._last_chunk, b""
        if self._request is None:
            self._client.write_bytes(self.path, self.mode, data)
        else:
            self._send_chunk(data).read_reply()

    def _abort_upload(self) -> None:
        self._is_discarded = True
        if self._request is not None:
            self._request.close()

    def _check_not_discarded(self) -> None:
        if self._is_discarded:
            raise OSError(errno.EIO, "The file was not saved, because an earlier write failed", self.path)

    def commit(self) -> None:
        self.close()
        if not self.autocommit:
            self.autocommit: bool = True  # a second commit must not save an empty file
            self._save_file()

    def discard(self) -> None:
        self._abort_upload()
        self.closed = True

    def __del__(self) -> None:
        if self._pid == os.getpid() and not self._is_discarded:  # a forked child must not save its parent's file
            super().__del__()
