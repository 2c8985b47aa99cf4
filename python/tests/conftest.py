"""Starts one local cluster for all tests. The depotfs program must be on the PATH."""

import json
import os
import subprocess
import uuid
from collections.abc import Iterator
from itertools import count
from pathlib import Path

import pytest

STREAM_LIMITS = count(100)


@pytest.fixture(scope="session", autouse=True)
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    home = tmp_path_factory.mktemp("home")
    for name in ("XDG_CONFIG_HOME", "XDG_DATA_HOME", "XDG_CACHE_HOME", "DEPOTFS_CONFIG"):
        os.environ.pop(name, None)
    os.environ["HOME"] = str(home)
    subprocess.run(["depotfs", "cluster", "up", "--sites", "3", "--depots-per-site", "1"], check=True)
    # Batch nodes often have these, and they must have no effect.
    os.environ.update(http_proxy="http://127.0.0.1:9", AWS_ENDPOINT_URL="http://127.0.0.1:9")
    yield
    subprocess.run(["depotfs", "cluster", "down"], check=True)


@pytest.fixture
def run_url(tmp_path: Path) -> str:
    """The URL of an existing directory that no other test uses."""
    path = f"/runs/{uuid.uuid4().hex}"
    subprocess.run(["depotfs", "put", str(tmp_path), path], check=True)
    return f"depotfs://{path}"


@pytest.fixture
def file_url(run_url: str) -> str:
    """The URL of a file in ``run_url`` whose content is ``old``."""
    subprocess.run(["depotfs", "put", "-", f"{run_url.removeprefix('depotfs://')}/data"], input=b"old", check=True)
    return f"{run_url}/data"


@pytest.fixture
def config(tmp_path: Path) -> Path:
    """A configuration that differs from all others, and so has an agent of its own."""
    original = Path.home() / ".local/share/depotfs/cluster/admin/config.json"
    settings = json.loads(original.read_text())
    settings.update(credentials_file=str(original.parent / settings["credentials_file"]))
    (tmp_path / "config.json").write_text(json.dumps(settings | {"max_streams": next(STREAM_LIMITS)}))
    return tmp_path / "config.json"


@pytest.fixture
def public_umask() -> Iterator[None]:
    previous_umask = os.umask(0o022)
    yield
    os.umask(previous_umask)
