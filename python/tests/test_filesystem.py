"""The file system and the life of its gateway."""

import multiprocessing
import os
import signal
import stat
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import fsspec
import pytest

from depotfs import DepotFileSystem


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_another_writers_change_is_seen_at_once(run_url: str) -> None:
    filesystem, path = fsspec.filesystem("depotfs"), run_url.removeprefix("depotfs://")
    filesystem.pipe(f"{run_url}/first", b"old")
    assert filesystem.ls(run_url) == [f"{path[1:]}/first"]
    for name in ("first", "second"):
        subprocess.run(["depotfs", "put", "-", f"{path}/{name}"], input=b"new content", check=True)
    assert [entry["size"] for entry in filesystem.ls(path, detail=True)] == [11, 11]
    assert filesystem.cat(f"depotfs:/{path}/first") == b"new content"


def test_unfinished_run_is_read_but_not_copied_as_whole(run_url: str, tmp_path: Path) -> None:
    filesystem, path = fsspec.filesystem("depotfs"), run_url.removeprefix("depotfs:///")
    source, until_file = tmp_path / "source", tmp_path / "done"
    source.mkdir()
    (source / "plot.txt").write_text("first")
    watch = ["depotfs", "put", "--watch", "--min-age", "10ms", "--until-file", until_file, source, f"/{path}"]
    with subprocess.Popen(watch) as put:
        try:
            wait_until(lambda: filesystem.glob(f"{path}/*.txt") == [f"{path}/plot.txt"])
            assert filesystem.cat(f"{path}/plot.txt") == b"first"
            assert filesystem.ls(path) == [f"{path}/!UNFINISHED", f"{path}/plot.txt"]
            with pytest.raises(OSError, match="is unfinished"):
                filesystem.get(path, str(tmp_path / "refused"), recursive=True)
            DepotFileSystem(partial=True).get(path, str(tmp_path / "partial"), recursive=True)
        finally:
            until_file.touch()
    assert put.returncode == 0
    filesystem.get(path, str(tmp_path / "whole"), recursive=True)


def test_file_replaced_while_open_is_never_mixed(run_url: str) -> None:
    filesystem = fsspec.filesystem("depotfs")
    filesystem.pipe(f"{run_url}/data", bytes(3 << 20))
    with filesystem.open(f"{run_url}/data") as remote:
        assert remote.read(1) == b"\0"
        filesystem.pipe(f"{run_url}/data", b"\1" * (3 << 20))
        remote.seek(5 << 19)
        with pytest.raises(OSError, match="If-Match"):
            remote.read(1)


def test_missing_file_raises_file_not_found(run_url: str) -> None:
    with pytest.raises(FileNotFoundError):
        fsspec.filesystem("depotfs").cat_file(f"{run_url}/missing")


def test_missing_login_names_the_cause(tmp_path: Path) -> None:
    with pytest.raises(OSError, match=r"absent\.json"):
        DepotFileSystem(config=tmp_path / "absent.json")


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_open_file_works_in_a_forked_child_and_then_in_its_parent(run_url: str) -> None:
    filesystem, expected = fsspec.filesystem("depotfs"), os.urandom(3 << 20)
    filesystem.pipe(f"{run_url}/data", expected)
    with filesystem.open(f"{run_url}/data") as remote:
        child = multiprocessing.get_context("fork").Process(target=lambda: sys.exit(remote.read() != expected))
        child.start()
        child.join(60)
        assert child.exitcode == 0
        assert remote.read() == expected


def test_gateway_is_private_and_restarts_after_a_kill(run_url: str) -> None:
    filesystem = DepotFileSystem(skip_instance_cache=True)
    directory = Path(filesystem._gateway._socket_path).parent
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    filesystem._gateway._process.terminate()
    filesystem._gateway._process.wait()
    filesystem.pipe(f"{run_url}/data", b"saved")
    assert filesystem.cat(f"{run_url}/data") == b"saved"


def test_gateway_stops_when_python_is_killed() -> None:
    program = "import depotfs; fs = depotfs.DepotFileSystem(); print(fs._gateway._socket_path, flush=True); input()"
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as python:
        assert python.stdout is not None
        socket_path = Path(python.stdout.readline().decode().strip())
        assert socket_path.is_socket()
        python.send_signal(signal.SIGKILL)
    wait_until(lambda: not socket_path.parent.exists())


def test_large_read_bypasses_the_block_cache(run_url: str) -> None:
    content = os.urandom(3 << 20)
    with fsspec.open(f"{run_url}/large", "wb") as output:
        output.write(content)
    with fsspec.open(f"{run_url}/large") as remote:
        assert remote.read(10) == content[:10]
        assert remote.read(4 << 20) == content[10:]
        assert remote.cache.miss_count == 1
