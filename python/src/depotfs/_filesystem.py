"""The fsspec file system: s3fs, pointed at a private gateway."""

import asyncio
import os
from typing import Any

from fsspec.asyn import get_loop
from fsspec.caching import BlockCache, register_cache
from s3fs import S3FileSystem

from depotfs._gateway import ACCESS_KEY, Gateway

# s3fs reads 50 MiB ahead, which makes each seek of h5py or astropy cost seconds over a wide-area link.
READ_BLOCK_SIZE = 1 << 20


class SmallReadCache(BlockCache):
    """Caches blocks for small reads. A large read is one request, instead of one for each block in turn."""

    name = "depotfs"

    def _fetch(self, start: int | None, end: int | None) -> Any:
        start, end = start or 0, self.size if end is None else min(end, self.size)
        return self.fetcher(start, end) if end - start >= self.blocksize // 2 else super()._fetch(start, end)


register_cache(SmallReadCache)


class DepotFileSystem(S3FileSystem):
    """The files of a depotfs cluster. ``depotfs:///runs/42/a.h5`` and ``depotfs://runs/42/a.h5`` are the same file.

    Args:
        config: The client configuration. By default it is the one that the ``depotfs`` program uses.
        executable: The ``depotfs`` program.
        partial: Do not mark unfinished directories. By default each lists a file named ``!UNFINISHED`` that cannot be
            read, so that a recursive copy of a part of a run raises an error.
        **kwargs: Passed to ``s3fs.S3FileSystem``.
    """

    protocol = "depotfs"
    root_marker = ""

    def __init__(
        self,
        config: str | os.PathLike[str] | None = None,
        executable: str = "depotfs",
        partial: bool = False,
        **kwargs: Any,
    ) -> None:
        self._gateway = Gateway(executable, config, partial)
        # A cached listing would hide what a colleague has just saved.
        kwargs.setdefault("use_listings_cache", False)
        super().__init__(
            key=ACCESS_KEY,
            secret=self._gateway.secret_key,
            endpoint_url="http://127.0.0.1",
            client_kwargs={"region_name": "us-east-1"},
            config_kwargs={
                # Without idle connections, a forked child inherits nothing that it could break for its parent.
                "connector_args": {
                    "socket_factory": self._gateway.create_socket,
                    "force_close": True,
                    "keepalive_timeout": None,
                },
                "max_pool_connections": 256,
                "proxies": {},
                "s3": {"addressing_style": "path"},
                # The gateway verifies every byte, and the socket does not leave this machine.
                "request_checksum_calculation": "when_required",
                "response_checksum_validation": "when_required",
            },
            **kwargs,
        )

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        stripped = super()._strip_protocol(path)
        return stripped.lstrip("/") if isinstance(stripped, str) else stripped

    @staticmethod
    def _get_kwargs_from_urls(_url: str) -> dict[str, Any]:
        return {}

    @property
    def loop(self) -> asyncio.AbstractEventLoop | None:
        """The event loop of this process. A forked child gets a new one, and a new S3 client on it."""
        self._pid: int
        if self._pid != os.getpid():
            self._pid, self._loop = os.getpid(), None if self.asynchronous else get_loop()
            self._s3 = self.session = None
            self._set_session_lock = asyncio.Lock()
        return self._loop

    def _open(self, path: str, mode: str = "rb", block_size: int | None = None, **kwargs: Any) -> Any:
        if mode == "rb" and block_size is None:
            block_size = READ_BLOCK_SIZE
            kwargs["cache_type"] = kwargs.get("cache_type") or SmallReadCache.name
        return super()._open(path, mode=mode, block_size=block_size, **kwargs)
