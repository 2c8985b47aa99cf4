"""A task that fails before it closes its file leaves the previous one."""

import subprocess
import sys

import pytest
from support import needs_monitoring

from depotfs import DepotFileSystem

PROGRAM = """import concurrent.futures, depotfs, multiprocessing, sys, threading
context = multiprocessing.get_context("fork")
def write_complete_file():
    output = depotfs.DepotFileSystem().open(sys.argv[1] + ".complete", "w")
    output.write("new")
def write_part(error=KeyError):
    output = depotfs.DepotFileSystem().open(sys.argv[1], "w")
    output.write("part")
    raise error("bad input")
"""


def run_program(statement: str, file_url: str) -> str:
    """Return the standard error of ``PROGRAM`` followed by ``statement``."""
    command = [sys.executable, "-c", PROGRAM + statement, file_url]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=120).stderr


@pytest.mark.parametrize(
    "statement",
    [
        "threading.Thread(target=task).start()",
        "context.Process(target=task).start()",
        "with concurrent.futures.ThreadPoolExecutor() as pool: pool.submit(task)",
        "with concurrent.futures.ProcessPoolExecutor(1, context) as pool: pool.submit(task)",
        "task(SystemExit) if task is write_part else task()",
    ],
)
def test_unclosed_file_is_saved_only_if_its_task_returns(file_url: str, statement: str) -> None:
    messages = run_program(f"for task in write_complete_file, write_part:\n    {statement}", file_url)
    assert DepotFileSystem().cat_file(file_url) == b"old"
    assert DepotFileSystem().cat_file(f"{file_url}.complete") == b"new"
    assert "has not saved" in messages


@needs_monitoring
def test_failed_exit_keeps_the_previous_file_of_a_global_writer(file_url: str) -> None:
    run_program('output = depotfs.DepotFileSystem().open(sys.argv[1], "w"); output.write("a"); sys.exit(1)', file_url)
    assert DepotFileSystem().cat_file(file_url) == b"old"
