"""Finds or starts the ``depotfs agent`` that does all transfers, and connects to it."""

import errno
import json
import os
import shutil
import socket
import subprocess
import tempfile
import threading
from typing import Any
from weakref import WeakValueDictionary

MAX_START_ATTEMPTS = 3
# ProtocolVersion of internal/frontend/agent.
PROTOCOL_VERSION = 2

# Reentrant, because the garbage collector can close, and so save, a file in the thread that holds it.
_start_lock = threading.RLock()


def _reset_start_lock() -> None:
    global _start_lock
    _start_lock = threading.RLock()


os.register_at_fork(after_in_child=_reset_start_lock)


class IdleConnection:
    """A connection on which nothing is sent. It is closed with its last reference."""

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection

    def __del__(self) -> None:
        self.connection.close()


# By socket path. Each thread has its own file system instance, and so its own Agent.
_idle_connections: WeakValueDictionary[str, IdleConnection] = WeakValueDictionary()


class Agent:
    """The Go process that all processes of this user, configuration and job share.

    It runs while any connection to it is open, so this object holds one on which nothing is sent. Each request has a
    connection of its own, which makes requests safe in threads and in forked children.
    """

    _idle_connection: IdleConnection | None = None

    def __init__(self, executable: str, config: str | os.PathLike[str] | None) -> None:
        program = shutil.which(executable)
        if program is None:
            raise OSError(errno.EIO, "The depotfs program is not on the PATH", executable)
        self._command = [os.path.abspath(program), "agent", "--json"]
        if config := config or os.environ.get("DEPOTFS_CONFIG"):
            self._command += ["--config", os.path.abspath(config)]
        self.socket_path = ""
        self.connect().close()

    def connect(self) -> socket.socket:
        """Return a new connection. An agent that has died is started again."""
        try:
            return self._connect_or_start()
        except OSError as error:  # callers would take a local ENOENT or EACCES for that of the remote path
            raise OSError(errno.EIO, f"Cannot connect to depotfs agent: {error}") from error

    def _connect_or_start(self) -> socket.socket:
        with _start_lock:
            for _ in range(MAX_START_ATTEMPTS):
                try:
                    self._renew_idle_connection()
                    return open_private_socket(self.socket_path)
                except (ConnectionError, FileNotFoundError):
                    self.socket_path = self._start_process()
        raise OSError(f"{self.socket_path} does not accept connections")

    def _renew_idle_connection(self) -> None:
        idle = _idle_connections.get(self.socket_path)
        if idle is None or has_ended(idle.connection):
            idle = _idle_connections[self.socket_path] = IdleConnection(open_private_socket(self.socket_path))
        self._idle_connection = idle

    def _start_process(self) -> str:
        """Return the socket's path. The command exits at once if another process has started the agent."""
        # The shell detaches the agent from this process, and the new session from the Ctrl-C of a notebook cell.
        with (
            tempfile.TemporaryFile("w+", dir="/tmp") as log,  # a job's $TMPDIR may have been removed
            subprocess.Popen(
                ["/bin/sh", "-c", '"$@" &', "sh", *self._command],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
                start_new_session=True,
            ) as shell,
        ):
            assert shell.stdout is not None
            announcement: dict[str, Any] = json.loads(shell.stdout.readline() or "{}")
            if "socket" not in announcement:
                log.seek(0)
                raise OSError(f"{self._command[0]} agent did not start: {log.read().strip()}")
            if (version := announcement.get("protocol", 1)) != PROTOCOL_VERSION:
                raise OSError(
                    f"{self._command[0]} has protocol version {version}, and this package {PROTOCOL_VERSION}; "
                    "install the program and the package from the same release"
                )
            return str(announcement["socket"])


def open_private_socket(path: str) -> socket.socket:
    # After a clean-up of /tmp, another user could have created the directory again.
    if os.lstat(os.path.dirname(path)).st_uid != os.geteuid():
        raise ConnectionRefusedError(errno.ECONNREFUSED, "The directory belongs to another user", path)
    connection = socket.socket(socket.AF_UNIX)
    try:
        connection.settimeout(None)  # the agent has the timeouts
        connection.connect(path)
    except BaseException:
        connection.close()
        raise
    return connection


def has_ended(idle_connection: socket.socket) -> bool:
    try:
        idle_connection.recv(1, socket.MSG_DONTWAIT)
    except BlockingIOError:
        return False
    except ConnectionError:
        pass
    return True
