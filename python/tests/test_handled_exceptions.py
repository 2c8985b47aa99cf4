"""A ``with`` statement that ends normally has saved its file."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import fsspec
import pytest
from support import read_unclosed_files

from depotfs import DepotFileSystem


@contextmanager
def suppress_in_generator(file: Any) -> Iterator[Any]:
    with file as output, suppress(EOFError):
        yield output


def write_in_generator(file: Any, content: str | bytes) -> None:
    with suppress_in_generator(file) as output:
        output.write(content)
        raise EOFError


def write_in_exit_stack(file: Any, content: str | bytes) -> None:
    with ExitStack() as stack:
        stack.enter_context(file).write(content)
        stack.enter_context(suppress(EOFError))
        raise EOFError


@pytest.mark.parametrize("write_content", [write_in_generator, write_in_exit_stack])
@pytest.mark.parametrize(("mode", "content"), [("b", b"new"), ("t", "new")])
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_file_is_saved_after_a_suppressed_exception(
    run_url: str, write_content: Callable[..., None], mode: str, content: str | bytes, compression: str | None
) -> None:
    filesystem, url = DepotFileSystem(), f"{run_url}/data"
    write_content(filesystem.open(url, f"w{mode}", compression=compression), content)
    with filesystem.open(url, f"r{mode}", compression=compression) as saved:
        assert saved.read() == content


@pytest.mark.parametrize("write_content", [write_in_generator, write_in_exit_stack])
def test_plain_close_does_not_see_that_an_exception_is_suppressed(
    file_url: str, write_content: Callable[..., None]
) -> None:
    with pytest.raises(EOFError, match="its bytes are in"):
        write_content(fsspec.open(file_url, "wb"), b"new")
    assert (DepotFileSystem().cat_file(file_url), read_unclosed_files(file_url)) == (b"old", [b"new"])


def test_exit_method_cannot_suppress_the_exception_that_discards_its_file(file_url: str) -> None:
    output = DepotFileSystem().open(file_url, "wb")

    class SuppressingWriter:
        def __enter__(self) -> None:
            output.write(b"part")

        def __exit__(self, *_exception_info: object) -> bool:
            output.close()
            return True

    with pytest.raises(EOFError, match="has not saved"), SuppressingWriter():
        raise EOFError
    assert DepotFileSystem().cat_file(file_url) == b"old"


def test_exception_discards_every_file_of_an_exit_stack(run_url: str) -> None:
    with pytest.raises(KeyError), ExitStack() as stack:
        for name in "ab":
            stack.enter_context(DepotFileSystem().open(f"{run_url}/{name}.txt", "w")).write("part")
            stack.callback(DepotFileSystem().open(f"{run_url}/{name}", "wb").close)
        raise KeyError
    assert DepotFileSystem().find(run_url) == []
