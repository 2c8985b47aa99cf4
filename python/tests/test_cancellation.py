"""A transfer that has raised an exception changes nothing afterwards."""

import asyncio
import queue
import signal
import threading
from pathlib import Path

import pytest
from support import ProgressHook

from depotfs import DepotFileSystem


@pytest.mark.parametrize("method", ["put_file", "get_file"])
@pytest.mark.parametrize("error_type", [KeyboardInterrupt, asyncio.CancelledError])
def test_cancelled_transfer_keeps_its_destination(
    file_url: str, tmp_path: Path, method: str, error_type: type[BaseException]
) -> None:
    filesystem, local_path, has_raised = DepotFileSystem(), tmp_path / "local", threading.Event()
    local_path.write_bytes(b"local")
    paths = (local_path, file_url) if method == "put_file" else (file_url, local_path)
    workers: queue.Queue[threading.Thread] = queue.Queue()
    is_paused = threading.Event()

    def pause_transfer() -> None:
        workers.put(threading.current_thread())
        is_paused.set()
        if error_type is KeyboardInterrupt:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        has_raised.wait()

    async def cancel_transfer() -> None:
        task = asyncio.create_task(getattr(filesystem, f"_{method}")(*paths, callback=ProgressHook(pause_transfer)))
        assert await asyncio.to_thread(is_paused.wait, 60)
        task.cancel()  # as fsspec does after a timeout, or an error of another file
        await task

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores SIGINT
    try:
        with pytest.raises(error_type):
            if error_type is KeyboardInterrupt:
                getattr(filesystem, method)(*paths, callback=ProgressHook(pause_transfer), timeout=60)
            else:
                asyncio.run(cancel_transfer())
        assert list(tmp_path.iterdir()) == [local_path]
    finally:
        has_raised.set()
        signal.signal(signal.SIGINT, previous_handler)
    workers.get_nowait().join()
    assert (filesystem.cat_file(file_url), local_path.read_bytes()) == (b"old", b"local")
