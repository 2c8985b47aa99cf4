"""The behaviour of other programs that docs/analysis.md lists. Each test asserts what a user would expect.

It fails with fsspec's local file system as it does with depotfs, and no method of a file system can change that.
"""

import asyncio
import gc
import io
import os
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import fsspec
import pyarrow
import pytest
from fsspec.asyn import AsyncFileSystem
from fsspec.generic import rsync

pytestmark = [
    pytest.mark.xfail(strict=True, raises=(AssertionError, pytest.fail.Exception), reason="another program does this"),
    pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning"),
]


@pytest.fixture(params=["depotfs", "file"])
def root_url(request: pytest.FixtureRequest, run_url: str, tmp_path: Path) -> str:
    """A directory whose file ``data`` has the content ``old``."""
    url = run_url if request.param == "depotfs" else f"file://{tmp_path}/root"
    get_filesystem(url).pipe_file(f"{url}/data", b"old")
    return url


def get_filesystem(url: str) -> fsspec.AbstractFileSystem:
    return fsspec.url_to_fs(url, **{"auto_mkdir": True} if url.startswith("file:") else {})[0]


def close_in_thread(url: str) -> None:
    async def write_part() -> None:
        output = get_filesystem(url).open(url, "wb")
        try:
            raise KeyError(output.write(b"part"))
        finally:
            await asyncio.to_thread(output.close)

    asyncio.run(write_part())


def close_in_cached_transaction(url: str) -> None:
    cache, path = fsspec.url_to_fs(f"simplecache::{url}")
    with cache.transaction, suppress(KeyError), cache.open(path, "wb") as output:
        raise KeyError(output.write(b"part"))


def close_after_failed_callback(file: object) -> None:
    with ExitStack() as stack:
        stack.enter_context(file).write(b"part")
        stack.callback({}.pop, "absent")


def close_in_destructor(url: str) -> None:
    output = pyarrow.output_stream(get_filesystem(url).open(url, "wb"), buffer_size=4096)
    raise KeyError(output.write(b"part"))


@pytest.mark.parametrize(
    "write_part",
    [
        close_in_thread,
        close_in_cached_transaction,
        lambda url: close_after_failed_callback(fsspec.open(url, "wb")),
        lambda url: close_after_failed_callback(closing(get_filesystem(url).open(url, "wb"))),
        lambda url: close_after_failed_callback(io.BufferedWriter(get_filesystem(url).open(url, "wb"))),
        close_in_destructor,
    ],
)
def test_close_that_hides_a_failure_keeps_the_previous_file(root_url: str, write_part: Callable[[str], None]) -> None:
    with suppress(KeyError):
        write_part(f"{root_url}/data")
    gc.collect()
    assert get_filesystem(root_url).cat_file(f"{root_url}/data") == b"old"


def test_failed_save_of_a_chained_archive_raises(run_url: str) -> None:
    """Only the archive's finalizer closes its file."""
    with ExitStack() as stack:
        stack.enter_context(fsspec.open(f"zip://member::{run_url}/data.zip", "wb", zip={"mode": "w"})).write(b"new")
        get_filesystem(run_url).pipe_file(f"{run_url}/data.zip/child", b"")  # a file cannot replace a directory
        with pytest.raises(OSError):
            stack.close()
            gc.collect()


def test_get_through_a_cache_keeps_the_tree_of_a_path_object(root_url: str, tmp_path: Path) -> None:
    get_filesystem(root_url).pipe({f"{root_url}/run/{name}/Header": b"" for name in ("plt1", "plt2")})
    cache, path = fsspec.url_to_fs(f"simplecache::{root_url}/run")
    cache.get(Path("/", path), f"{tmp_path}/copy", recursive=True)
    assert len(list(tmp_path.glob("copy/*/Header"))) == 2


def test_absent_key_of_a_mapper_is_no_pattern(root_url: str) -> None:
    assert fsspec.get_mapper(root_url).get("dat?") is None


def test_membership_in_a_mapper_of_s3fs_raises_in_an_outage() -> None:
    """zarr 2 answers ``"rho" in group`` in this way. No response of the gateway can make it raise."""

    class UnreachableFileSystem(AsyncFileSystem):
        async def _info(self, path: str, **_: object) -> None:
            raise RuntimeError(f"the connection was closed during the request for {path}")

    with pytest.raises(RuntimeError):
        _ = "rho/.zarray" in UnreachableFileSystem().get_mapper("runs/store")


def test_rsync_does_not_follow_a_local_symlink(root_url: str, tmp_path: Path) -> None:
    (tmp_path / "profile").write_bytes(b"user")
    (tmp_path / "copy").mkdir()
    (tmp_path / "copy/data").symlink_to(tmp_path / "profile")
    rsync(root_url, f"{tmp_path}/copy")
    assert (tmp_path / "profile").read_bytes() == b"user"


@pytest.mark.usefixtures("public_umask")
def test_rsync_keeps_a_private_file_private(root_url: str, tmp_path: Path) -> None:
    (tmp_path / "source").mkdir()
    os.close(os.open(tmp_path / "source/key", os.O_CREAT, 0o600))
    rsync(f"{tmp_path}/source", root_url)
    assert get_filesystem(root_url).info(f"{root_url}/key")["mode"] & 0o777 == 0o600


def test_rsync_reports_a_file_that_it_has_not_copied(root_url: str) -> None:
    fsspec.filesystem("memory").pipe_file("/rsync-source/blocked", b"new")
    get_filesystem(root_url).pipe_file(f"{root_url}/blocked/child", b"")
    with pytest.raises(OSError):
        rsync("memory:///rsync-source", root_url)
