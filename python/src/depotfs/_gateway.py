"""Runs the private S3 gateway that does all transfers."""

import json
import os
import secrets
import socket
import subprocess
import tempfile
from typing import Any

ACCESS_KEY = "python"


class Gateway:
    """A ``depotfs gateway`` on a Unix socket that only this user can reach.

    The gateway stops when its standard input ends: when this object has been collected, or its process has ended,
    here and in every forked child. A gateway that has died is started again by the next connection.
    """

    def __init__(self, executable: str, config: str | os.PathLike[str] | None, partial: bool) -> None:
        self.secret_key = secrets.token_hex(20)
        self._command = [executable, "gateway", "--private", "--json"]
        if partial:
            self._command.append("--partial")
        if config is not None:
            self._command += ["--config", os.path.abspath(config)]
        self._start_process()

    def create_socket(self, _address_info: object) -> socket.socket:
        """Return a socket that connects to the gateway, whatever address it is given."""
        gateway = self

        class GatewaySocket(socket.socket):
            def connect(self, _address: Any) -> None:
                try:
                    super().connect(gateway._socket_path)
                except (ConnectionRefusedError, FileNotFoundError):
                    gateway._start_process()
                    super().connect(gateway._socket_path)

        return GatewaySocket(socket.AF_UNIX)

    def _start_process(self) -> None:
        keys = {"DEPOTFS_S3_ACCESS_KEY": ACCESS_KEY, "DEPOTFS_S3_SECRET_KEY": self.secret_key}
        with tempfile.TemporaryFile("w+") as log:
            # In a session of its own, the gateway is not hit by the Ctrl-C that interrupts a notebook cell.
            process = subprocess.Popen(
                self._command,
                env=os.environ | keys,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                start_new_session=True,
            )
            assert process.stdout is not None
            with process.stdout:
                announcement = json.loads(process.stdout.readline() or "{}")
            if "socket" not in announcement:
                process.communicate()
                log.seek(0)
                raise OSError(f"depotfs gateway exited with code {process.returncode}: {log.read().strip()}")
        self._socket_path: str = announcement["socket"]
        # subprocess keeps a running Popen alive, so the pipe must belong to this object alone.
        self._standard_input, process.stdin = process.stdin, None
        self._process = process
