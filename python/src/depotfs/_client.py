"""The requests to the agent. ``internal/frontend/agent`` describes the protocol."""

import asyncio
import base64
import errno
import json
import logging
import os
import socket
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import Any
from urllib.parse import quote, urlencode

from fsspec.callbacks import Callback

from depotfs._agent import PROTOCOL_VERSION, Agent
from depotfs._cancellation import check_not_cancelled, defer_cancellation

MAX_ATTEMPTS = 3
TRANSFER_BLOCK_SIZE = 1 << 20

logger = logging.getLogger("depotfs")

Bytes = bytes | bytearray | memoryview


class AgentLostError(OSError):
    """The agent ended during a request."""


def to_absolute_path(path: str) -> str:
    return "/" + path.lstrip("/")


def decode_name(encoded: str) -> str:
    return base64.b64decode(encoded).decode(errors="surrogateescape")


def encode_name(name: str) -> str:
    return base64.b64encode(name.encode(errors="surrogateescape")).decode()


def decode_open_reply(path: str, reply: dict[str, Any]) -> dict[str, Any]:
    return reply | {"name": path, "islink": False, "resolved_path": decode_name(reply["resolved_path"])}


class Request:
    """One request, whose body is sent in chunks. It has no effect if it is closed before ``finish``.

    An argument that is False is left out of the query.
    """

    def __init__(self, agent: Agent, operation: str, path: str, **arguments: Any) -> None:
        self._operation, self._path, self._pid = operation, to_absolute_path(path), os.getpid()
        present = {name: value for name, value in arguments.items() if value is not False}
        query = urlencode({"path": self._path, **present}, errors="surrogateescape")
        self._connection = HTTPConnection("agent")
        self._connection.auto_open = False
        self._connection.sock = agent.connect()
        self._connection.putrequest("POST", f"/v{PROTOCOL_VERSION}/{operation}?{query}", skip_accept_encoding=True)
        self._is_write, self._trailer = operation == "write", b""
        if self._is_write or operation.endswith("-trees"):
            self._connection.putheader("Transfer-Encoding", "chunked")
            self._connection.putheader("Trailer", "Unclosed-Name")
        with suppress(ConnectionError):  # reading the response reports it
            self._connection.endheaders()

    def send_chunk(self, data: Bytes) -> None:
        if self._pid != os.getpid():
            raise OSError(errno.EBADF, "Another process has begun to write this file", self._path)
        if not len(data):
            return
        try:
            for part in (b"%x\r\n" % len(data), data, b"\r\n"):
                self._connection.send(part)
        except ConnectionError:
            self.read_reply()  # raises the reason why the agent has stopped reading
            raise

    def divert(self, name: str) -> None:
        """Have a write saved under ``name``, beside its path."""
        self._trailer = b"Unclosed-Name: %s\r\n" % quote(name, errors="surrogateescape").encode()

    def end_body(self) -> None:
        with suppress(ConnectionError):  # reading the response reports it
            self._connection.send(b"0\r\n%s\r\n" % self._trailer)

    def cancel(self) -> None:
        """Make the agent stop. Its response can still be read."""
        with suppress(OSError):  # it has ended already
            self._connection.sock.shutdown(socket.SHUT_WR)

    @contextmanager
    def finish(self) -> Iterator[HTTPResponse]:
        """End the body of a write, and yield a successful response."""
        try:
            if self._is_write:
                self.end_body()
                with suppress(ConnectionError):
                    self._wait_for_outcome()
            with self._connection.getresponse() as response:
                if response.status != HTTPStatus.OK:
                    failure = json.load(response)
                    raise OSError(failure["errno"], failure["message"])
                yield response
        except (ConnectionError, HTTPException) as error:
            message = f"depotfs agent ended during a {self._operation}, whose outcome is unknown"
            raise AgentLostError(errno.EIO, message, self._path) from error
        finally:
            self.close()

    def _wait_for_outcome(self) -> None:
        """Wait for the response, also after one KeyboardInterrupt, so that no later write can overtake this one."""
        try:
            self._connection.sock.recv(1, socket.MSG_PEEK)
        except BaseException:
            with suppress(ConnectionError):
                self._connection.sock.recv(1, socket.MSG_PEEK)
            raise

    def read_reply(self) -> Any:
        with self.finish() as response:
            return json.loads(response.read() or "null")

    async def receive_reply(self) -> Any:
        """Like ``read_reply``, for a short reply. The event loop runs until it begins to arrive."""
        loop, is_readable, descriptor = asyncio.get_running_loop(), asyncio.Event(), self._connection.sock.fileno()
        loop.add_reader(descriptor, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(descriptor)
        return self.read_reply()

    def close(self) -> None:
        self._connection.close()


class Client:
    """Sends requests, and repeats those that are idempotent if the agent is lost."""

    def __init__(self, agent: Agent, partial: bool) -> None:
        self.agent, self._partial = agent, partial

    def call_once(self, operation: str, path: str, **arguments: Any) -> Any:
        return Request(self.agent, operation, path, partial=self._partial, **arguments).read_reply()

    def call(self, operation: str, path: str, **arguments: Any) -> Any:
        return retry_call(lambda: self.call_once(operation, path, **arguments))

    def open_file(self, path: str, offset: int = 0, length: int = 0) -> dict[str, Any]:
        """Return the entry of the current version. The range is a hint, which saves a request to a manager."""
        return decode_open_reply(path, self.call("open", path, range=f"{offset},{length}"))

    async def open_with_content(self, path: str, offset: int = 0, length: int = 0) -> dict[str, Any]:
        """Like ``open_file``, with the ``content`` of a small file. A thread would take longer than this request."""

        async def open_once() -> dict[str, Any]:
            arguments = {"partial": self._partial, "range": f"{offset},{length}", "content": True}
            with closing(Request(self.agent, "open", path, **arguments)) as request:
                return decode_open_reply(path, await request.receive_reply())

        for _ in range(MAX_ATTEMPTS - 1):
            with suppress(AgentLostError):
                return await open_once()
        return await open_once()

    def read_blocks(self, entry: dict[str, Any], start: int, end: int, block_size: int) -> Iterator[bytes]:
        """Yield a range of the version that ``entry`` describes. A response that is cut short is continued."""
        failure_count = 0
        while start < end:
            if failure_count == MAX_ATTEMPTS:
                raise AgentLostError(errno.EIO, f"depotfs agent ended repeatedly at offset {start}", entry["name"])
            failure_count += 1
            request = Request(
                self.agent, "read", entry["resolved_path"], handle=entry["handle"], range=f"{start},{end - start}"
            )
            with suppress(AgentLostError), request.finish() as response:
                while block := response.read(block_size):
                    start, failure_count = start + len(block), 0
                    yield block

    def read_range(self, entry: dict[str, Any], start: int | None, end: int | None) -> bytes:
        """Return the bytes that the slice ``[start:end]`` selects."""
        start, end, _ = slice(start, end).indices(entry["size"])
        return b"".join(self.read_blocks(entry, start, end, end - start))

    def write_file(self, path: str, mode: str, size: int, blocks: Iterable[Bytes], **arguments: str) -> None:
        with closing(Request(self.agent, "write", path, mode=mode, size=size, **arguments)) as request:
            for block in blocks:
                check_not_cancelled()
                request.send_chunk(block)
            with defer_cancellation():
                request.read_reply()

    def write_bytes(self, path: str, mode: str, data: Bytes, **arguments: str) -> None:
        retry_call(lambda: self.write_file(path, mode, len(data), [data], **arguments), is_idempotent=mode == "wb")

    def transfer_trees(self, operation: str, jobs: list[dict[str, Any]], callback: Callback, **arguments: Any) -> None:
        """Run ``jobs``. A repetition resumes them. ``callback`` counts files."""
        reported_count, arguments["partial"] = 0, self._partial

        def process_report(report: dict[str, Any]) -> None:
            nonlocal reported_count
            for notice in report.get("notices", ()):
                logger.warning("depotfs: %s", notice)
            if report["files"] > reported_count:
                callback.set_size(report["total_files"])
                callback.relative_update(report["files"] - reported_count)
                reported_count = report["files"]
            if failure := report.get("error"):
                raise OSError(failure["errno"], failure["message"])
            check_not_cancelled()

        def run_once() -> None:
            with defer_cancellation(), closing(Request(self.agent, operation, "", **arguments)) as request:
                request.send_chunk(json.dumps(jobs).encode())
                request.end_body()
                with request.finish() as response:
                    try:
                        for report in map(json.loads, response):
                            process_report(report)
                            if report.get("is_last"):
                                return
                        raise ConnectionResetError
                    except BaseException:
                        request.cancel()
                        with suppress(ConnectionError, HTTPException):
                            response.read()  # once it has ended, the agent changes nothing more
                        raise

        retry_call(run_once)


def retry_call(call: Callable[[], Any], is_idempotent: bool = True) -> Any:
    for _ in range(MAX_ATTEMPTS - 1 if is_idempotent else 0):
        with suppress(AgentLostError):
            return call()
    return call()
