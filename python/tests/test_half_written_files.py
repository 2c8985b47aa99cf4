"""The last output of a failed job."""

import errno
import subprocess
from pathlib import Path

import pytest

from depotfs import DepotFileSystem


def test_half_written_file_is_read_only_with_partial(run_url: str, tmp_path: Path) -> None:
    (tmp_path / "run").mkdir()
    for name in ("run/inputs", "run/chk_1", "status"):
        (tmp_path / name).write_text("1")
    command = ["depotfs", "put", tmp_path / "run", f"{run_url.removeprefix('depotfs://')}/failed", "--watch"]
    assert subprocess.call([*command, "--output", "rename:inputs", "--until-file", tmp_path / "status"]) == 1
    filesystem, url = DepotFileSystem(), f"{run_url}/failed/chk_1"
    for _ in range(20):  # the later lookups use the agent's name cache
        assert filesystem.cat_file(f"{run_url}/failed/inputs") == b"1"
        with pytest.raises(OSError) as failure:
            filesystem.cat_file(url)
        assert failure.value.errno == errno.ENODATA
    with pytest.raises(OSError, match="partial=True"):
        filesystem.copy(url, f"{run_url}/copy")
    assert DepotFileSystem(partial=True).cat_file(url) == b"1"
    with pytest.raises(OSError, match="partial=True"), filesystem.open(url, "ab") as output:
        output.write(b"row")
    filesystem.pipe_file(url, b"whole")
    assert filesystem.cat_file(url) == b"whole"
