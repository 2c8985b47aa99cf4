"""Files that are open for reading."""

from collections.abc import Callable
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.caching import BaseCache
from fsspec.spec import AbstractBufferedFile

from depotfs._client import Client

# The agent caches and reads ahead. This buffer only saves a request for each tiny read.
READ_BUFFER_SIZE = 32 << 10
MAX_READ_BUFFER_SIZE = 2 << 20


class ReadBuffer(BaseCache):
    """Reads ``blocksize`` bytes ahead, and up to MAX_READ_BUFFER_SIZE in a sequence. A long read is not copied."""

    name = "readahead"

    def __init__(self, blocksize: int, fetcher: Callable[[int, int], bytes], size: int) -> None:
        super().__init__(blocksize, fetcher, size)
        self._buffer = 0, b""  # its offset and bytes
        self._sequence_start = self._sequence_end = 0

    def _fetch(self, start: int, stop: int) -> bytes:
        stop = min(stop, self.size)
        if start >= stop:
            return b""
        if start != self._sequence_end:
            self._sequence_start = start
        self._sequence_end = stop
        offset, content = self._buffer
        if not offset <= start < stop <= offset + len(content):
            # A quarter of the sequence bounds the bytes that are read in vain when it ends.
            extra_length = max(self.blocksize, min((start - self._sequence_start) // 4, MAX_READ_BUFFER_SIZE))
            if stop - start >= max(self.blocksize, MAX_READ_BUFFER_SIZE // 2):
                return bytes(self.fetcher(start, stop))
            self._buffer = offset, content = start, self.fetcher(start, min(stop + extra_length, self.size))
        return content[start - offset : stop - offset]


class FileReader(AbstractBufferedFile):
    """Reads the version of a file that ``entry`` describes, after pickling too."""

    DEFAULT_BLOCK_SIZE = READ_BUFFER_SIZE

    def __init__(self, filesystem: AbstractFileSystem, entry: dict[str, Any], options: dict[str, Any]) -> None:
        self._client: Client = filesystem.client
        self._options = options
        self.details = entry
        super().__init__(filesystem, entry["name"], "rb", **options)
        if options["cache_type"] == ReadBuffer.name:
            self.cache = ReadBuffer(self.blocksize, self._fetch_range, self.size)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._client.read_range(self.details, start, end)

    def __reduce__(self) -> tuple[Any, ...]:
        return FileReader, (self.fs, self.details, self._options), {"loc": self.loc}
