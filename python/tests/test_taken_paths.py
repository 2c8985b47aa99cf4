"""Paths at which another user has saved something after the caller's entry left."""

import json
import uuid
from pathlib import Path

import pytest
from support import run_depotfs

from depotfs import DepotFileSystem


@pytest.fixture
def guest_config(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The login of a new user who is no admin."""
    config, name = tmp_path_factory.mktemp("guest") / "config.json", f"guest-{uuid.uuid4().hex[:8]}"
    token = json.loads(run_depotfs("user", "add", name, "--site", "site-01", "--json"))["token"]
    run_depotfs("login", token, "--config", config)
    return config


def test_saving_through_a_symlink_at_a_taken_private_path_is_refused(guest_config: Path, tmp_path: Path) -> None:
    root, guest, owner = f"/{uuid.uuid4().hex}", DepotFileSystem(config=guest_config), DepotFileSystem()
    owner.pipe(f"{root}/run/data", b"secret")
    run_depotfs("chmod", "700", f"{root}/run")
    run_depotfs("mv", f"{root}/run", f"{root}/old")
    run_depotfs("trash", "release", f"{root}/run")
    guest.pipe(f"{root}/target/notes", b"notes")
    (tmp_path / "link").symlink_to(f"{root}/target")
    run_depotfs("put", tmp_path, f"{root}/run", "--config", guest_config)
    run_depotfs("chmod", "755", f"{root}/run", "--config", guest_config)
    for save in (
        lambda: owner.pipe(f"{root}/run/link/new", b"secret"),
        lambda: owner.pipe(f"{root}/run/link/new", bytes(16 << 20)),
        lambda: owner.copy(f"{root}/old/data", f"{root}/run/link/new"),
        lambda: owner.mv(f"{root}/old/data", f"{root}/run/link/new"),
        lambda: owner.mkdir(f"{root}/run/link/new"),
    ):
        with pytest.raises(PermissionError, match="refusing to save through"):
            save()
    assert guest.ls(f"{root}/target", detail=False, refresh=True) == [f"{root}/target/notes"]
    assert owner.cat(f"{root}/run/link/notes") == b"notes"


def test_rollback_does_not_mix_a_removed_tree_with_private_files(guest_config: Path) -> None:
    root, guest = f"/{uuid.uuid4().hex}", DepotFileSystem(config=guest_config)
    guest.pipe(f"{root}/table/old", b"old")
    with pytest.warns(RuntimeWarning, match="table"), pytest.raises(KeyError), guest.transaction:
        guest.rm(f"{root}/table", recursive=True)
        run_depotfs("put", "-", f"{root}/table/private/new", input=b"new")
        run_depotfs("chmod", "700", f"{root}/table/private")
        raise KeyError
    assert run_depotfs("ls", "-r", f"{root}/table") == b"private/\nprivate/new\n"
