"""Compressed output."""

import io
from typing import Any, BinaryIO

from depotfs._file import FileWriter


class CompressedWriter(io.BufferedIOBase):
    """Closes ``writer`` after ``codec``, which writes to it. fsspec's codecs leave it open, and so unsaved."""

    def __init__(self, codec: BinaryIO, writer: FileWriter) -> None:
        self._codec, self._writer = codec, writer

    @property
    def closed(self) -> bool:
        return self._writer.closed

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return self._codec.seekable()

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return self._codec.seek(offset, whence)

    def tell(self) -> int:
        return self._codec.tell()

    def write(self, data: Any) -> int:
        self.record_write()
        return self._codec.write(data)

    def record_write(self) -> None:
        self._writer.record_write()

    def flush(self) -> None:
        self._codec.flush()

    def close(self) -> None:
        if not self.closed:
            try:
                self._codec.close()
            except BaseException:
                self._writer.discard()
                raise
            self._writer.close()

    def __exit__(self, *_exception_info: object) -> None:
        """Unlike the built-in method, this has arguments that ``FileWriter.close`` can read."""
        self.close()

    def _dealloc_warn(self, source: object) -> None:
        self._writer._dealloc_warn(source)

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()
