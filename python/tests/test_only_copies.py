"""A copy of a file whose source was removed is protected while its original is gone."""

from pathlib import Path

import pytest
from support import run_depotfs

from depotfs import DepotFileSystem


@pytest.mark.parametrize("has_earlier_copy", [False, True])
@pytest.mark.parametrize("is_original_removed", [False, True])
def test_overwrite_keeps_an_only_copy_after_a_recursive_copy(
    run_url: str, tmp_path: Path, has_earlier_copy: bool, is_original_removed: bool
) -> None:
    filesystem, path = DepotFileSystem(), run_url.removeprefix("depotfs://")
    (tmp_path / "data").write_bytes(b"only copy")
    if has_earlier_copy:
        run_depotfs("put", tmp_path, f"{path}/run")
        filesystem.copy(f"{path}/run/", f"{path}/copy", recursive=True)
    run_depotfs("put", "--remove-source", tmp_path, f"{path}/run")
    filesystem.copy(f"{path}/run/", f"{path}/copy", recursive=True)
    if is_original_removed:
        filesystem.rm(f"{path}/run", recursive=True)

    filesystem.pipe_file(f"{path}/copy/data", b"new")

    kept_paths = DepotFileSystem(partial=True).glob(f"{path}/copy/.data.~*~")
    kept_contents = [filesystem.cat_file(kept) for kept in kept_paths]
    assert kept_contents == ([b"only copy"] if is_original_removed else [])
