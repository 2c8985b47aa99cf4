"""A write that returns is saved, and one that an exception ends leaves the previous file."""

import asyncio
import errno
import gc
import subprocess
import sys
from collections.abc import Callable
from contextlib import AsyncExitStack, ExitStack, suppress
from pathlib import Path

import fsspec
import pandas
import pytest

from depotfs import DepotFileSystem

pytestmark = pytest.mark.filterwarnings("ignore:depotfs has not saved")


def fail_in_with_block(url: str, mode: str = "wb", compression: str | None = None) -> None:
    with DepotFileSystem().open(url, mode, block_size=2, compression=compression) as output:
        output.write(b"part" if "b" in mode else "part")
        raise KeyError


def fail_in_exit_stack(url: str) -> None:
    with ExitStack() as stack:
        stack.enter_context(fsspec.open(url, "wt")).write("part")
        raise KeyError


def fail_in_async_block(url: str) -> None:
    async def write_part() -> None:
        async with AsyncExitStack() as stack:
            stack.enter_context(fsspec.open(url, "wt")).write("part")
            raise KeyError

    asyncio.run(write_part())


def fail_before_finally(url: str) -> None:
    outputs = [DepotFileSystem().open(name, "w") for name in (f"{url}.other", url)]
    try:
        outputs[1].write("part")
        raise KeyError
    finally:
        for output in outputs:
            with suppress(OSError):
                output.close()


def fail_in_to_csv(url: str) -> None:
    class FailingCell:
        def __str__(self) -> str:
            raise KeyError

    pandas.DataFrame({"mass": [1, FailingCell()]}).to_csv(url, chunksize=1)


def fail_in_cached_text_file(url: str) -> None:
    with fsspec.filesystem("simplecache", target_protocol="depotfs").open(url, "w") as output:
        output.write("part")
        raise KeyError


def fail_in_cached_files(url: str) -> None:
    with fsspec.open_files([f"simplecache::{url}"], "wb") as outputs:
        outputs[0].write(b"part")
        raise KeyError


@pytest.mark.parametrize(
    "write_part",
    [
        fail_in_with_block,
        lambda url: fail_in_with_block(url, "w"),
        lambda url: fail_in_with_block(url, "w", "gzip"),
        fail_in_exit_stack,
        fail_in_async_block,
        fail_before_finally,
        fail_in_to_csv,
        fail_in_cached_text_file,
        fail_in_cached_files,
        lambda url: fail_in_exit_stack(f"simplecache::{url}"),
        lambda url: fail_in_to_csv(f"simplecache::{url}"),
    ],
)
def test_exception_keeps_the_previous_file(file_url: str, write_part: Callable[[str], None]) -> None:
    with pytest.raises(KeyError):
        write_part(file_url)
    gc.collect()
    assert DepotFileSystem().cat_file(file_url) == b"old"


def test_cache_has_only_a_complete_file(file_url: str) -> None:
    url = f"simplecache::{file_url}"
    with pytest.raises(KeyError):
        fail_in_exit_stack(url)
    with fsspec.open(url) as cached:
        assert cached.read() == b"old"
    with fsspec.open(url, "wb") as output:
        output.write(b"new")
    assert DepotFileSystem().cat_file(file_url) == b"new"


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_cache_with_the_same_names_keeps_the_previous_file(file_url: str, protocol: str) -> None:
    opener = fsspec.open(f"{protocol}::{file_url}", "wb", **{protocol: {"same_names": True}})
    with pytest.raises(KeyError, match="its bytes are in"), opener as output:
        raise KeyError(output.write(b"part"))
    assert DepotFileSystem().cat_file(file_url) == b"old"


def test_put_of_a_report_in_a_handler_is_saved(file_url: str) -> None:
    try:
        raise KeyError
    except KeyError:
        DepotFileSystem().put([__file__], [file_url])
    assert DepotFileSystem().cat_file(file_url) == Path(__file__).read_bytes()


def test_file_that_is_opened_during_an_exception_is_saved(file_url: str) -> None:
    with pytest.raises(KeyError):
        try:
            raise KeyError
        finally:
            DepotFileSystem().write_text(file_url, "new")
    assert DepotFileSystem().cat_file(file_url) == b"new"


def test_failed_to_netcdf_leaves_no_file(run_url: str) -> None:
    program = """import sys, xarray
try:
    xarray.Dataset({"mass": ("x", [1])}).to_netcdf(sys.argv[1], engine="h5netcdf")
except Exception:  # HDF5 needs to seek
    print("failed")"""
    assert subprocess.check_output([sys.executable, "-c", program, f"{run_url}/plot.nc"], timeout=120) == b"failed\n"
    assert DepotFileSystem().find(run_url) == []


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize(("mode", "content"), [("b", b"new"), ("t", "new")])
def test_close_of_a_compressed_file_saves_it_or_raises(
    run_url: str, compression: str, mode: str, content: str | bytes
) -> None:
    filesystem = DepotFileSystem()
    saved, refused = (filesystem.open(f"{run_url}/data", f"x{mode}", compression=compression) for _ in range(2))
    with saved:
        saved.write(content)
    with pytest.raises(FileExistsError), refused:
        refused.write(content * 2)
    with filesystem.open(f"{run_url}/data", f"r{mode}", compression=compression) as remote:
        assert remote.read() == content


@pytest.mark.parametrize("child_statement", ["del output", "with contextlib.suppress(OSError): output.close()"])
def test_forked_child_does_not_save_its_parents_file(file_url: str, child_statement: str) -> None:
    program = f"""import contextlib, depotfs, os, sys
output = depotfs.DepotFileSystem().open(sys.argv[1], "w")
output.write("new")
if os.fork() == 0:
    {child_statement}
    os._exit(0)
assert os.wait()[1] == 0
assert depotfs.DepotFileSystem().cat_file(sys.argv[1]) == b"old"
output.close()"""
    subprocess.run([sys.executable, "-c", program, file_url], check=True, timeout=60)
    assert DepotFileSystem().cat_file(file_url) == b"new"


@pytest.mark.parametrize("block_size", [None, 2])
@pytest.mark.parametrize("change", ["replace", "move", "create"])
def test_change_during_an_append_is_stale(file_url: str, change: str, block_size: int | None) -> None:
    filesystem, url = DepotFileSystem(), f"{file_url}.new" if change == "create" else file_url
    with pytest.raises(OSError) as failure, filesystem.open(url, "ab", block_size) as output:
        if change == "move":
            filesystem.mv(url, f"{url}.moved")
        else:
            filesystem.pipe_file(url, b"new")
        output.write(b"row")
    assert failure.value.errno == errno.ESTALE


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz"])
def test_failed_callback_of_an_exit_stack_discards_a_compressed_file(file_url: str, compression: str) -> None:
    with pytest.raises(ZeroDivisionError), ExitStack() as stack:
        stack.enter_context(DepotFileSystem().open(file_url, "wb", compression=compression)).write(b"part")
        stack.callback(divmod, 1, 0)
    assert DepotFileSystem().cat_file(file_url) == b"old"
