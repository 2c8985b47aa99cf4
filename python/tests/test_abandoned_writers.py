"""A file that is not closed cleanly keeps the previous one, and its bytes are saved under another name."""

import errno
import gc
import gzip
import io
import json
import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import fsspec
import pyarrow.parquet
import pytest
from support import read_unclosed_files

from depotfs import DepotFileSystem


def open_output(url: str, mode: str = "wb", **options: Any) -> Any:
    return DepotFileSystem().open(url, mode, **options)


def run_program(statements: str, url: str) -> subprocess.CompletedProcess[str]:
    program = f"import depotfs, fsspec, sys\nfs, url = depotfs.DepotFileSystem(), sys.argv[1]\n{statements}"
    return subprocess.run([sys.executable, "-c", program, url], capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("has_cycle", [False, True])
@pytest.mark.parametrize(
    ("open_file", "decode"),
    [
        (open_output, bytes),
        (lambda url: open_output(url, "w"), bytes),
        (lambda url: io.BufferedWriter(open_output(url)), bytes),
        (lambda url: fsspec.open(url, "w").open(), bytes),
        (lambda url: open_output(url, "w", compression="gzip"), gzip.decompress),
        (lambda url: fsspec.open(url, "w", compression="gzip").open(), gzip.decompress),
        (lambda url: fsspec.open(url, "wb", compression="gzip").open(), gzip.decompress),
    ],
)
def test_finalizer_keeps_the_previous_file(
    file_url: str, open_file: Callable[[str], Any], decode: Callable[[bytes], bytes], has_cycle: bool
) -> None:
    output = open_file(file_url)
    output.write("new" if isinstance(output, io.TextIOBase) else b"new")
    if has_cycle:
        output.flush()  # the order of the finalizers in a cycle is arbitrary
        output.cycle = output
    with pytest.warns(RuntimeWarning, match=r"its bytes are in .*/\.data\.~unclosed-"):
        del output
        gc.collect()
    assert DepotFileSystem().cat_file(file_url) == b"old"
    assert list(map(decode, read_unclosed_files(file_url))) == [b"new"]


@pytest.mark.parametrize("size", [5, 1 << 20, 5 << 20])
@pytest.mark.parametrize(("mode", "prefix"), [("wb", b""), ("ab", b"old")])
@pytest.mark.parametrize("block_size", [None, 2])
def test_unclosed_file_has_all_bytes_and_is_private(
    run_url: str, file_url: str, size: int, mode: str, prefix: bytes, block_size: int | None
) -> None:
    content = os.urandom(size)
    with pytest.warns(RuntimeWarning, match="its bytes are in"):
        open_output(file_url, mode, block_size=block_size).write(content)
    assert read_unclosed_files(file_url) == [prefix + content]
    assert [(entry["mode"], entry["size"]) for entry in DepotFileSystem(partial=True).ls(run_url, detail=True)] == [
        (0o600, len(prefix) + size),
        (0o644, 3),
    ]


@pytest.mark.parametrize("name", ["é" * 127, "a b%41\r\n\udcff"])
def test_unclosed_file_may_have_any_name(run_url: str, name: str) -> None:
    with pytest.warns(RuntimeWarning, match="its bytes are in"):
        open_output(f"{run_url}/{name}").write(b"new")
    (path,) = DepotFileSystem(partial=True).ls(run_url)
    assert os.path.basename(path).startswith("." + name[:100])
    assert DepotFileSystem().cat_file(path) == b"new"


def test_empty_unclosed_file_saves_nothing(run_url: str) -> None:
    with pytest.warns(RuntimeWarning, match="nothing is saved"):
        open_output(f"{run_url}/data")
    assert DepotFileSystem(partial=True).ls(run_url) == []


def test_failed_save_of_an_unclosed_file_is_reported(file_url: str) -> None:
    with pytest.warns(RuntimeWarning, match="its bytes are lost"):
        open_output(f"{file_url}/below").write(b"new")


def test_exception_that_the_opener_handles_keeps_the_previous_file(file_url: str) -> None:
    output = open_output(file_url, "w")
    with suppress(KeyError):
        raise KeyError(output.write("part"))
    with pytest.warns(RuntimeWarning, match="has not saved"):
        del output
    assert DepotFileSystem().cat_file(file_url) == b"old"


def test_failed_builtin_that_drops_its_argument_keeps_the_previous_file(file_url: str) -> None:
    with pytest.warns(RuntimeWarning, match="has not saved"), suppress(TypeError):
        pickle.dump([bytes(1 << 20), (row for row in ())], open_output(file_url))
    assert DepotFileSystem().cat_file(file_url) == b"old"


@pytest.mark.parametrize("open_file", [open_output, fsspec.open])
def test_closing_a_generator_keeps_the_previous_file(file_url: str, open_file: Callable[..., Any]) -> None:
    def write_rows() -> Iterator[int]:
        with open_file(file_url, "w") as output:
            yield output.write("part")

    rows = write_rows()
    next(rows)
    with pytest.raises(OSError, match="its bytes are in") as failure:
        rows.close()
    assert failure.value.errno == errno.ECANCELED
    assert (DepotFileSystem().cat_file(file_url), read_unclosed_files(file_url)) == (b"old", [b"part"])


@pytest.mark.parametrize("url_prefix", ["", "simplecache::"])
def test_close_in_a_handler_raises_its_exception_again(file_url: str, url_prefix: str) -> None:
    output = fsspec.open(url_prefix + file_url, "wb").open()
    with pytest.raises(EOFError, match="its bytes are in"):
        try:
            raise EOFError(output.write(b"part"))
        except EOFError:
            output.close()
    assert (DepotFileSystem().cat_file(file_url), read_unclosed_files(file_url)) == (b"old", [b"part"])


def test_close_after_a_handler_saves_the_file(file_url: str) -> None:
    output = open_output(file_url, "w")
    with suppress(EOFError):
        raise EOFError(output.write("new"))
    output.close()
    assert (DepotFileSystem().cat_file(file_url), read_unclosed_files(file_url)) == (b"new", [])


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize(("mode", "content"), [("wb", b"new"), ("w", "new")])
def test_close_of_a_codec_from_fsspec_open_saves_the_file(
    file_url: str, compression: str, mode: str, content: str | bytes
) -> None:
    output = fsspec.open(file_url, mode, compression=compression).open()
    output.write(content)
    output.close()
    with fsspec.open(file_url, compression=compression) as saved:
        assert (saved.read(), read_unclosed_files(file_url)) == (b"new", [])


def test_exception_in_a_codec_from_fsspec_open_keeps_the_previous_file(file_url: str) -> None:
    with pytest.raises(KeyError, match="its bytes are in"), fsspec.open(file_url, "w", compression="gzip") as output:
        raise KeyError(output.write("part"))
    assert DepotFileSystem().cat_file(file_url) == b"old"
    assert [*map(gzip.decompress, read_unclosed_files(file_url))] == [b"part"]


def test_codec_of_another_file_system_is_unchanged(file_url: str) -> None:
    open_output(file_url).close()
    with fsspec.open("memory:///codec", "wb", compression="gzip") as output:
        assert isinstance(output, gzip.GzipFile)


DAEMON_THREAD = "import threading, time; threading.Thread(target=lambda: time.sleep(600), daemon=True).start()"


@pytest.mark.parametrize(
    ("options", "last_statement", "exit_code"),
    [
        ("", "pass", 0),
        ("", "output.cycle = output; raise KeyError", 1),
        ("", "sys.exit(3)", 3),
        ("", "with output: sys.exit(3)", 3),
        ("", "with output: sys.exit(0)", 1),
        ("", "try: raise KeyError\nexcept KeyError: output.close(); sys.exit(0)", 1),
        ("", DAEMON_THREAD, 0),
        ("block_size=2", DAEMON_THREAD, 0),
        ("compression='gzip'", DAEMON_THREAD, 0),
    ],
)
def test_file_that_is_still_referenced_at_exit_is_saved_or_reported(
    file_url: str, options: str, last_statement: str, exit_code: int
) -> None:
    result = run_program(f"output = fs.open(url, 'w', {options})\noutput.write('new')\n{last_statement}", file_url)
    assert (result.returncode, result.stderr.count("its bytes are in")) == (exit_code, 1), result.stderr
    decode = gzip.decompress if "gzip" in options else bytes
    assert (DepotFileSystem().cat_file(file_url), [*map(decode, read_unclosed_files(file_url))]) == (b"old", [b"new"])


def test_bytes_that_a_wrapper_flushes_at_exit_are_saved(file_url: str) -> None:
    result = run_program("output = fsspec.open(url, 'w').open()\noutput.write('new')", file_url)
    assert "its bytes are in" in result.stderr
    assert (DepotFileSystem().cat_file(file_url), read_unclosed_files(file_url)) == (b"old", [b"new"])


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("open_file", [open_output, fsspec.open])
def test_finalizer_of_a_temporary_wrapper_leaves_the_file_open(
    file_url: str, open_file: Callable[..., Any], compression: str | None
) -> None:
    with open_file(file_url, "wb", compression=compression) as output:
        json.dump([1], io.TextIOWrapper(output))
    with fsspec.open(file_url, compression=compression) as saved:
        assert (saved.read(), read_unclosed_files(file_url)) == (b"[1]", [])


def test_close_by_a_finalizer_at_exit_keeps_the_previous_file(file_url: str) -> None:
    program = """import pyarrow.parquet
table = pyarrow.table({"mass": [1]})
writer = pyarrow.parquet.ParquetWriter(url.removeprefix("depotfs://"), table.schema, filesystem=fs)
raise KeyError(writer.write_table(table))"""
    assert "its bytes are in" in run_program(program, file_url).stderr
    assert DepotFileSystem().cat_file(file_url) == b"old"


def test_exit_handler_can_close_a_file(file_url: str) -> None:
    run_program("import atexit; atexit.register(lambda: f.close())\nf = fs.open(url, 'w'); f.write('new')", file_url)
    assert DepotFileSystem().cat_file(file_url) == b"new"


@pytest.mark.parametrize(
    "statement",
    [
        "threading.Thread(target=write_part).start()",
        "context.Process(target=write_part).start()",
        "with futures.ThreadPoolExecutor() as pool: pool.submit(write_part)",
        "with futures.ProcessPoolExecutor(1, context) as pool: pool.submit(write_part)",
    ],
)
def test_failed_worker_keeps_the_previous_file(file_url: str, statement: str) -> None:
    program = f"""import multiprocessing, threading
from concurrent import futures
context = multiprocessing.get_context("fork")
def write_part():
    output = fs.open(url, "w")
    raise KeyError(output.write("part"))
{statement}"""
    assert "its bytes are in" in run_program(program, file_url).stderr
    assert (DepotFileSystem().cat_file(file_url), read_unclosed_files(file_url)) == (b"old", [b"part"])


def drop_parquet_writer(url: str) -> None:
    table = pyarrow.table({"mass": [1]})
    writer = pyarrow.parquet.ParquetWriter(url.partition("://")[2], table.schema, filesystem=DepotFileSystem())
    raise KeyError(writer.write_table(table))


def drop_archive(url: str) -> None:
    with fsspec.open(f"zip://member::{url}", "wb", zip={"mode": "w"}) as output:
        raise KeyError(output.write(b"part"))


@pytest.mark.parametrize("write_part", [drop_parquet_writer, drop_archive])
def test_close_by_a_finalizer_of_a_library_keeps_the_previous_file(
    file_url: str, write_part: Callable[[str], None]
) -> None:
    with pytest.warns(RuntimeWarning, match="its bytes are in"):
        with suppress(KeyError):
            write_part(file_url)
        gc.collect()
    assert DepotFileSystem().cat_file(file_url) == b"old"


@pytest.mark.parametrize("has_error", [False, True])
def test_end_of_the_block_decides_after_a_wrapper_has_closed_the_file(file_url: str, has_error: bool) -> None:
    with suppress(KeyError), open_output(file_url) as output:
        with io.TextIOWrapper(output) as text:
            text.write("new")
        if has_error:
            raise KeyError("body")
    assert DepotFileSystem().cat_file(file_url) == (b"old" if has_error else b"new")


@pytest.mark.parametrize("options", [{}, {"mode": "w"}, {"mode": "w", "compression": "gzip"}])
def test_explicit_close_inside_the_block_publishes_at_once(file_url: str, options: dict[str, str]) -> None:
    with suppress(KeyError), open_output(file_url, **options) as output:
        output.write("new" if options else b"new")
        output.close()
        content_after_close = DepotFileSystem().cat_file(file_url)
        raise KeyError("body")
    assert DepotFileSystem().cat_file(file_url) == content_after_close != b"old"


def test_explicit_enter_does_not_defer_the_close_by_a_wrapper(file_url: str) -> None:
    with io.TextIOWrapper(open_output(file_url).__enter__()) as text:
        text.write("new")
    assert DepotFileSystem().cat_file(file_url) == b"new"


def test_exit_after_the_close_by_a_wrapper_keeps_the_bytes(file_url: str) -> None:
    with pytest.raises(OSError, match="its bytes are in"), open_output(file_url) as output:
        with io.TextIOWrapper(output) as text:
            text.write("new")
        sys.exit(0)
    assert (DepotFileSystem().cat_file(file_url), read_unclosed_files(file_url)) == (b"old", [b"new"])


def test_finalizer_saves_a_file_that_it_has_opened(file_url: str) -> None:
    class Recorder:
        def __del__(self) -> None:
            output = open_output(file_url)
            output.write(b"new")
            output.close()

    Recorder()
    assert DepotFileSystem().cat_file(file_url) == b"new"
