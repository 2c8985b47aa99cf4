"""A file that only a finalizer closes is saved, unless an exception has abandoned it."""

import gc
import gzip
import lzma
import pickle
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import fsspec
import pyarrow
import pytest
from support import needs_monitoring

from depotfs import DepotFileSystem

pytestmark = pytest.mark.filterwarnings(
    "ignore:depotfs has not saved", "ignore::pytest.PytestUnraisableExceptionWarning"
)


def open_output(url: str, mode: str = "w") -> Any:
    return DepotFileSystem().open(url, mode)


def write_rows(url: str) -> Iterator[int]:
    with open_output(url) as output:
        yield output.write("new")


def fail_before_close(url: str, mode: str = "w") -> None:
    output = open_output(url, mode)
    output.write(b"new" if "b" in mode else "new")
    raise KeyError


def fail_below_wrapper(url: str, wrap: Callable[[Any], Any], content: str | bytes) -> None:
    output = wrap(open_output(url, "wb"))
    output.write(content)
    raise KeyError


def fail_in_loop_over_generator(url: str) -> None:
    for _ in write_rows(url):
        raise KeyError


def fail_with_suspended_generator(url: str) -> None:
    rows = write_rows(url)
    raise KeyError(next(rows))


def fail_in_chained_archive(url: str) -> None:
    with fsspec.open(f"zip://member::{url}", "wb", zip={"mode": "w"}) as output:
        output.write(b"new")
        raise KeyError


@needs_monitoring
@pytest.mark.parametrize(
    "write_part",
    [
        fail_before_close,
        lambda url: fail_before_close(url, "wb"),
        lambda url: fail_below_wrapper(url, lambda file: gzip.open(file, "wt"), "new"),  # noqa: SIM115
        lambda url: fail_below_wrapper(url, lambda file: lzma.open(file, "wt"), "new"),  # noqa: SIM115
        lambda url: fail_below_wrapper(url, lambda file: pyarrow.output_stream(file, buffer_size=4096), b"new"),
        fail_in_loop_over_generator,
        fail_with_suspended_generator,
        fail_in_chained_archive,
    ],
)
def test_handled_exception_keeps_the_previous_file(file_url: str, write_part: Callable[[str], None]) -> None:
    with suppress(KeyError):
        write_part(file_url)
    gc.collect()
    assert DepotFileSystem().cat_file(file_url) == b"old"


def test_unrelated_exceptions_do_not_discard_an_unclosed_file(file_url: str) -> None:
    outputs = []
    for mode in "wr":  # the second call can reuse the frames of the first
        with suppress(FileNotFoundError):
            outputs.append(open_output(file_url if mode == "w" else f"{file_url}.absent", mode))
    outputs.pop().write("new")
    assert DepotFileSystem().cat_file(file_url) == b"new"


def test_explicit_close_saves_a_file_whose_opener_has_failed(file_url: str) -> None:
    outputs = []

    def open_and_fail() -> None:
        outputs.append(open_output(file_url))
        raise KeyError

    with suppress(KeyError):
        open_and_fail()
    with outputs[0] as output:
        output.write("new")
    assert DepotFileSystem().cat_file(file_url) == b"new"


@pytest.mark.parametrize(("mode", "content"), [("wb", b"new"), ("w", "new")])
def test_file_that_is_written_after_a_failure_is_saved(file_url: str, mode: str, content: str | bytes) -> None:
    outputs = []

    def open_and_fail() -> None:
        outputs.append(open_output(file_url, mode))
        raise KeyError

    with suppress(KeyError):
        open_and_fail()
    outputs.pop().write(content)
    assert DepotFileSystem().cat_file(file_url) == b"new"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the exception could be the end of the input")
def test_exception_that_the_opener_handles_keeps_the_previous_file(file_url: str) -> None:
    output = open_output(file_url)
    with suppress(KeyError):
        output.write("part")
        raise KeyError
    del output
    assert DepotFileSystem().cat_file(file_url) == b"old"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the finalizer runs before the exception is visible")
def test_failed_builtin_that_drops_its_argument_keeps_the_previous_file(file_url: str) -> None:
    def dump_values() -> None:
        pickle.dump([bytes(1 << 20), (row for row in ())], open_output(file_url, "wb"))

    with suppress(TypeError):
        dump_values()
    assert DepotFileSystem().cat_file(file_url) == b"old"


def test_successful_builtin_saves_its_argument_before_the_next_call(file_url: str) -> None:
    filesystem = DepotFileSystem()
    for value in range(20):  # Python specializes the instructions of a loop
        result = (pickle.dump(value, open_output(file_url, "wb")), filesystem.cat_file(file_url))
        assert pickle.loads(result[1]) == value
    with suppress(TypeError):
        len(pickle.dump("last", open_output(file_url, "wb")))
    assert pickle.loads(filesystem.cat_file(file_url)) == "last"


def test_failed_builtin_keeps_the_files_that_its_callback_has_written(run_url: str) -> None:
    def write_inverse(value: int) -> None:
        output = open_output(f"{run_url}/{value}")
        output.write(str(1 / value))

    with suppress(ZeroDivisionError):
        list(map(write_inverse, (1, 0)))
    assert DepotFileSystem().cat_file(f"{run_url}/1") == b"1.0"


@pytest.mark.parametrize(
    "statement", ["atexit.register(save); fs.open(url + '.log', 'wb').close()", "breakpoint()\npass"]
)
def test_successful_builtin_saves_its_argument_without_monitoring_events(file_url: str, statement: str) -> None:
    program = (
        f"import atexit, fsspec, pickle\nfs, url = fsspec.filesystem('depotfs'), {file_url!r}\n"
        f"def save(): pickle.dump('new', fs.open(url, 'wb'))\n{statement}"
    )
    subprocess.run([sys.executable, "-c", program], input=b"save()\ncontinue\n", check=True, timeout=120)
    assert DepotFileSystem().cat_file(file_url) == pickle.dumps("new")
