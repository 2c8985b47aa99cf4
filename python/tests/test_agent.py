"""The life of the shared agent."""

import asyncio
import os
import signal
import socket
import stat
import struct
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from support import ProgressHook, block_reads, read_unclosed_files, wait_until

from depotfs import DepotFileSystem

SCRIPT = "import depotfs, sys; depotfs.DepotFileSystem(config=sys.argv[1]).ls('/'); print(flush=True); sys.stdin.read()"


def get_agent_pid(filesystem: DepotFileSystem) -> int:
    with filesystem.client.agent.connect() as connection:
        return struct.unpack("3i", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]


def kill_agent(filesystem: DepotFileSystem) -> None:
    pid = get_agent_pid(filesystem)
    assert b"\0agent\0" in Path(f"/proc/{pid}/cmdline").read_bytes()
    os.kill(pid, signal.SIGKILL)


def count_agents(config: Path) -> int:
    return subprocess.check_output(["ps", "-eww", "-o", "args"], text=True).count(f"agent --json --config {config}")


def test_processes_share_one_private_agent_until_the_last_is_killed(config: Path) -> None:
    with ExitStack() as stack:
        command = [sys.executable, "-c", SCRIPT, config]
        processes = [subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for _ in range(6)]
        for process in processes:
            assert stack.enter_context(process).stdout.readline() == b"\n"
        filesystem = DepotFileSystem(config=config, skip_instance_cache=True)
        wait_until(lambda: count_agents(config) == 1)
        agent_pid, socket_path = get_agent_pid(filesystem), Path(filesystem.client.agent.socket_path)
        for process in processes:
            process.kill()
    assert stat.S_IMODE(socket_path.parent.stat().st_mode) == 0o700
    assert get_agent_pid(filesystem) == agent_pid
    del filesystem.client
    wait_until(lambda: count_agents(config) == 0)
    assert not socket_path.exists()


def test_suspended_process_group_does_not_stop_its_agent(config: Path) -> None:
    command = [sys.executable, "-c", SCRIPT, config]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0) as process:
        assert process.stdout.readline() == b"\n"
        os.killpg(process.pid, signal.SIGSTOP)
        try:
            subprocess.run(command, input=b"", check=True, timeout=60)
        finally:
            process.kill()


def test_file_that_is_garbage_collected_during_a_request_is_kept(run_url: str) -> None:
    program = """import depotfs, gc, sys
gc.disable()
filesystem = depotfs.DepotFileSystem()
output = filesystem.open(sys.argv[1], "wb")
output.write(b"data")
output.cycle = output
del output
sys.addaudithook(lambda event, _: event == "socket.connect" and gc.collect())
filesystem.ls("/")"""
    subprocess.run([sys.executable, "-c", program, f"{run_url}/data"], check=True, timeout=60)
    assert read_unclosed_files(f"{run_url}/data") == [b"data"]


def test_transfers_continue_when_the_agent_is_killed(config: Path, run_url: str, tmp_path: Path) -> None:
    filesystem, expected = DepotFileSystem(config=config), os.urandom(8 << 20)
    (tmp_path / "source").write_bytes(expected)
    filesystem.put_file(tmp_path / "source", f"{run_url}/data", callback=ProgressHook(lambda: kill_agent(filesystem)))
    with filesystem.open(f"{run_url}/data") as remote:
        filesystem.get_file(f"{run_url}/data", tmp_path / "copy", callback=ProgressHook(lambda: kill_agent(filesystem)))
        assert remote.read() == (tmp_path / "copy").read_bytes() == expected


def test_read_of_a_small_file_continues_when_the_agent_is_killed(config: Path, run_url: str) -> None:
    filesystem = DepotFileSystem(config=config)
    filesystem.pipe_file(f"{run_url}/data", b"data")

    async def read_during_kill() -> bytes:
        os.kill(get_agent_pid(filesystem), signal.SIGSTOP)
        read = asyncio.create_task(filesystem._cat_file(f"{run_url}/data", 1, -1))
        await asyncio.sleep(0)  # the task sends its request
        kill_agent(filesystem)
        return await read

    assert asyncio.run(read_during_kill()) == b"at"


def test_streamed_write_saves_nothing_when_the_agent_is_killed(config: Path, run_url: str) -> None:
    filesystem = DepotFileSystem(config=config)
    with pytest.raises(OSError, match="agent ended"), filesystem.open(f"{run_url}/data", "wb", 1 << 20) as output:
        output.write(bytes(2 << 20))
        kill_agent(filesystem)
    assert not filesystem.exists(f"{run_url}/data")


def test_streamed_write_saves_nothing_when_python_is_killed(config: Path, run_url: str) -> None:
    program = """import depotfs, os, sys
output = depotfs.DepotFileSystem(config=sys.argv[1]).open(sys.argv[2], "wb", 1 << 20)
output.write(bytes(2 << 20))
os.kill(os.getpid(), 9)"""
    assert subprocess.call([sys.executable, "-c", program, config, f"{run_url}/data"]) == -signal.SIGKILL
    wait_until(lambda: count_agents(config) == 0)
    assert not DepotFileSystem().exists(f"{run_url}/data")


def test_instances_share_one_idle_connection() -> None:
    filesystems = [DepotFileSystem(skip_instance_cache=True)]
    descriptor_count = len(os.listdir("/dev/fd"))
    filesystems += [DepotFileSystem(skip_instance_cache=True) for _ in range(4)]
    assert len(os.listdir("/dev/fd")) <= descriptor_count


def test_tree_is_saved_although_the_agent_is_killed(config: Path, run_url: str, tmp_path: Path) -> None:
    filesystem, expected = DepotFileSystem(config=config), {"first": b"1", "blocked": b"2"}
    (tmp_path / "run").mkdir()
    for name, content in expected.items():
        (tmp_path / "run" / name).write_bytes(content)
    with block_reads(tmp_path / "run/blocked") as release:
        hook = ProgressHook(lambda: (kill_agent(filesystem), release()))
        filesystem.put(f"{tmp_path}/run/", f"{run_url}/run", recursive=True, callback=hook)
    assert dict(DepotFileSystem().get_mapper(f"{run_url}/run")) == expected


@pytest.mark.parametrize("announcement", ['{"socket": "/absent"}', '{"socket": "/absent", "protocol": 1000}'])
def test_program_of_another_release_is_refused(tmp_path: Path, announcement: str) -> None:
    (tmp_path / "depotfs").write_text(f"#!/bin/sh\necho '{announcement}'\n")
    (tmp_path / "depotfs").chmod(0o755)
    with pytest.raises(OSError, match="from the same release"):
        DepotFileSystem(executable=str(tmp_path / "depotfs"))
