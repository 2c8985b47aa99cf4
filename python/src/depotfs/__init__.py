"""Registers ``depotfs://`` with fsspec. It needs the ``depotfs`` program and a login."""

from depotfs._filesystem import DepotFileSystem, ReadError

__all__ = ["DepotFileSystem", "ReadError"]
