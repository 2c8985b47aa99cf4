"""A ``with`` statement that ends normally has saved its file."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import fsspec
import pytest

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
    for index, open_file in enumerate([fsspec.open, DepotFileSystem().open]):
        write_content(open_file(f"{run_url}/{index}", f"w{mode}", compression=compression), content)
        with open_file(f"{run_url}/{index}", f"r{mode}", compression=compression) as saved:
            assert saved.read() == content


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
