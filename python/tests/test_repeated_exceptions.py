"""A ``with`` block that ends by an exception that is not new, or is not the one that Python is handling."""

import sys
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from typing import Any

import fsspec
import pytest

from depotfs import DepotFileSystem

Opener = Callable[[str], Any]
OPENERS: dict[str, Opener] = {
    "text": lambda url: DepotFileSystem().open(url, "w"),
    "gzip": lambda url: DepotFileSystem().open(url, "w", compression="gzip"),
    "fsspec": lambda url: fsspec.open(url, "w"),
    "simplecache": lambda url: fsspec.open(f"simplecache::{url}", "w"),
}


def use_openers(*names: str) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("opener", [OPENERS[name] for name in names], ids=names)


def write_failed_result(opener: Opener, url: str, error: Exception) -> None:
    future: Future[str] = Future()
    future.set_exception(error)
    with opener(url) as output:
        output.write("part")
        output.write(future.result())


@contextmanager
def raise_at_exit() -> Iterator[None]:
    try:
        yield
    finally:
        raise RuntimeError("the step has failed")


@use_openers(*OPENERS)
def test_exception_of_an_earlier_cell_discards_the_file(
    opener: Opener, file_url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(sys, "last_value", error := ZeroDivisionError(), raising=False)
    with pytest.raises(ZeroDivisionError):
        write_failed_result(opener, file_url, error)
    assert DepotFileSystem().cat_file(file_url) == b"old"


@use_openers(*OPENERS)
def test_retry_that_raises_the_same_exception_discards_the_file(opener: Opener, file_url: str) -> None:
    with pytest.raises(ZeroDivisionError):
        try:
            write_failed_result(opener, file_url, ZeroDivisionError())
        except ZeroDivisionError as error:
            write_failed_result(opener, file_url, error)
    assert DepotFileSystem().cat_file(file_url) == b"old"


@pytest.mark.parametrize("has_body_failed", [False, True])
@use_openers("text", "gzip")
def test_exception_of_another_context_discards_the_file(opener: Opener, file_url: str, has_body_failed: bool) -> None:
    with pytest.raises(RuntimeError), ExitStack() as stack:
        stack.enter_context(opener(file_url)).write("part")
        stack.enter_context(raise_at_exit())
        if has_body_failed:
            raise ZeroDivisionError
    assert DepotFileSystem().cat_file(file_url) == b"old"


@use_openers("text", "gzip", "fsspec")
def test_report_of_an_exception_is_saved_before_it_is_raised_again(opener: Opener, file_url: str) -> None:
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            with opener(file_url) as output:
                output.write("report")
            raise
    assert DepotFileSystem().cat_file(file_url) != b"old"
