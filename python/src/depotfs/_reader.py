"""Files that are open for reading."""

from typing import Any

from fsspec import AbstractFileSystem
from fsspec.spec import AbstractBufferedFile

from depotfs._client import Client

# The agent caches and reads ahead. This buffer only saves a request for each tiny read.
READ_BUFFER_SIZE = 32 << 10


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
