"""What the file system guarantees beyond a local one, which test_drawn_operations.py compares it with."""

import errno
import functools
import json
import multiprocessing
import os
import pickle
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import fsspec
import pytest
from support import ProgressHook, run_depotfs

from depotfs import DepotFileSystem, ReadError


def test_another_writers_change_is_seen_at_once(run_url: str) -> None:
    filesystem, path = fsspec.filesystem("depotfs"), run_url.removeprefix("depotfs://")
    filesystem.pipe(f"{run_url}/first", b"old")
    assert filesystem.ls(run_url) == [f"{path[1:]}/first"]
    for name in ("first", "second"):
        subprocess.run(["depotfs", "put", "-", f"{path}/{name}"], input=b"new content", check=True)
    assert [entry["size"] for entry in filesystem.ls(path, detail=True)] == [11, 11]
    assert filesystem.cat(f"depotfs:/{path}/first") == b"new content"


def test_missing_file_raises_file_not_found(run_url: str) -> None:
    with pytest.raises(FileNotFoundError):
        fsspec.filesystem("depotfs").cat_file(f"{run_url}/missing")


def test_missing_login_names_the_cause(tmp_path: Path) -> None:
    with pytest.raises(OSError, match=r"absent\.json"):
        DepotFileSystem(config=tmp_path / "absent.json")


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_open_file_works_in_a_forked_child_and_then_in_its_parent(run_url: str) -> None:
    filesystem, expected = fsspec.filesystem("depotfs"), os.urandom(3 << 20)
    filesystem.pipe(f"{run_url}/data", expected)
    with filesystem.open(f"{run_url}/data") as remote:
        child = multiprocessing.get_context("fork").Process(target=lambda: sys.exit(remote.read() != expected))
        child.start()
        child.join(60)
        assert child.exitcode == 0
        assert remote.read() == expected


def test_file_replaced_while_open_is_never_mixed(run_url: str) -> None:
    filesystem = fsspec.filesystem("depotfs")
    filesystem.pipe(f"{run_url}/data", bytes(3 << 20))
    with filesystem.open(f"{run_url}/data") as original:
        assert original.read(1) == b"\0"
        pickled = pickle.dumps(original)
        filesystem.pipe(f"{run_url}/data", b"\1" * (3 << 20))
        for remote in (pickle.loads(pickled), original):
            remote.seek(5 << 19)
            try:
                assert remote.read(1) == b"\0"
            except OSError as error:
                assert error.errno == errno.ESTALE


def test_file_replaced_during_get_file_is_never_mixed(run_url: str, tmp_path: Path) -> None:
    filesystem, path = fsspec.filesystem("depotfs"), run_url.removeprefix("depotfs://") + "/data"
    filesystem.pipe(path, bytes(12 << 20))
    replace_file = ProgressHook(lambda: run_depotfs("put", "-", path, input=b"\1" * (12 << 20)))
    try:
        # With these options s3fs divides a file of this size among several requests.
        filesystem.get_file(path, str(tmp_path / "data"), callback=replace_file, chunksize=1 << 20, max_concurrency=2)
        assert set((tmp_path / "data").read_bytes()) == {0}
    except OSError as error:
        assert (error.errno, os.listdir(tmp_path)) == (errno.ESTALE, [])
    assert filesystem.cat_file(path, -1) == b"\1"


def test_open_file_follows_a_move(run_url: str) -> None:
    filesystem = fsspec.filesystem("depotfs")
    filesystem.pipe(f"{run_url}/a", b"content")
    with filesystem.open(f"{run_url}/a") as remote:
        filesystem.mv(f"{run_url}/a", f"{run_url}/b")
        assert remote.read() == b"content"


def test_one_of_several_exclusive_creations_succeeds(run_url: str) -> None:
    filesystem = fsspec.filesystem("depotfs")
    outputs = [filesystem.open(f"{run_url}/lock", "xb") for _ in range(8)]
    for index, output in enumerate(outputs):
        output.write(bytes([index]))
    with ThreadPoolExecutor(len(outputs)) as pool:
        errors = [closing.exception() for closing in [pool.submit(output.close) for output in outputs]]
    assert [type(error) for error in errors if error] == [FileExistsError] * 7
    assert filesystem.cat(f"{run_url}/lock") == bytes([errors.index(None)])


def test_removed_tree_is_restored_from_the_trash_whole(run_url: str) -> None:
    filesystem, path = fsspec.filesystem("depotfs"), run_url.removeprefix("depotfs:///")
    expected = {f"{path}/tree/a": b"a", f"{path}/tree/sub/b": b"b"}
    filesystem.pipe(expected)
    filesystem.rm(f"{path}/tree", recursive=True)
    run_depotfs("trash", "restore", f"/{path}/tree")
    assert filesystem.cat(filesystem.find(path)) == expected


@pytest.mark.parametrize("size", [10, 3 << 20])
def test_transaction_saves_files_only_if_it_succeeds(run_url: str, size: int) -> None:
    filesystem, content = DepotFileSystem(default_block_size=1 << 20), os.urandom(size)
    with pytest.raises(KeyError), filesystem.transaction, filesystem.open(f"{run_url}/discarded", "wb") as output:
        output.write(content)
        raise KeyError
    with filesystem.transaction:
        with filesystem.open(f"{run_url}/saved", "wb") as output:
            output.write(content)
        assert filesystem.ls(run_url) == []
    assert list(filesystem.cat(f"{run_url}/*").values()) == [content]


def test_large_write_that_is_refused_names_the_cause(run_url: str) -> None:
    filesystem = fsspec.filesystem("depotfs")
    with pytest.raises(OSError, match="the limit is 255"):
        filesystem.pipe(f"{run_url}/{'n' * 256}", bytes(16 << 20))


def test_another_users_files_are_protected(run_url: str, tmp_path: Path) -> None:
    owner, path, config = fsspec.filesystem("depotfs"), run_url.removeprefix("depotfs:///"), tmp_path / "config.json"
    owner.pipe({f"{path}/public/a": b"public", f"{path}/private/a": b"private"})
    assert owner.cat(f"{path}/private/a") == b"private"
    run_depotfs("chmod", "-R", "755", f"/{path}")
    run_depotfs("chmod", "700", f"/{path}/private")
    token = json.loads(run_depotfs("user", "add", "guest", "--site", "site-01", "--json"))["token"]
    run_depotfs("login", token, "--config", config)
    guest = DepotFileSystem(config=config)
    for refused in (
        lambda: guest.rm(f"{path}/public/a"),
        lambda: guest.mv(f"{path}/public/a", f"{path}/public/b"),
        lambda: guest.pipe(f"{path}/public/a", b""),
        lambda: guest.cat_file(f"{path}/private/a"),
        lambda: guest.isfile(f"{path}/private/a"),
        lambda: guest.ls(f"{path}/private"),
        lambda: guest.find(path),
        lambda: guest.find(path, maxdepth=2),
        lambda: list(guest.walk(path)),
    ):
        with pytest.raises(PermissionError):
            refused()
    with pytest.raises(ReadError) as failure:
        guest.get_mapper(path)["private/a"]
    assert failure.value.errno == errno.EACCES
    assert guest.cat(f"{path}/*/a") == {f"{path}/public/a": b"public"}


@pytest.mark.parametrize("options", [{"client_kwargs": {"region_name": "us-east-1"}}, {"use_listings_cache": True}])
def test_options_of_s3fs_are_accepted(run_url: str, options: dict[str, Any]) -> None:
    assert not DepotFileSystem(**options).exists(f"{run_url}/absent")


def test_missing_aws_profile_has_no_effect(run_url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("AWS_PROFILE", "absent")
    assert not DepotFileSystem(skip_instance_cache=True).exists(f"{run_url}/absent")


def test_copy_out_of_a_private_directory_is_private(run_url: str) -> None:
    filesystem, path = DepotFileSystem(), run_url.removeprefix("depotfs://")
    filesystem.pipe({f"{path}/private/a": b"private", f"{path}/existing": b"public"})
    run_depotfs("chmod", "700", f"{path}/private")
    for name, expected_mode in {"private/b": 0o644, "new": 0o600, "existing": 0o600}.items():
        filesystem.copy(f"{path}/private/a", f"{path}/{name}")
        assert filesystem.info(f"{path}/{name}")["mode"] == expected_mode


def test_chmod_applies_to_cached_files(run_url: str, tmp_path: Path) -> None:
    path, config = run_url.removeprefix("depotfs://"), tmp_path / "config.json"
    expected = {f"{path}/c/{index}": b"data" for index in range(40)}
    DepotFileSystem().pipe(expected)
    token = json.loads(run_depotfs("user", "add", "reader", "--site", "site-01", "--json"))["token"]
    run_depotfs("login", token, "--config", config)
    reader = DepotFileSystem(config=config)
    for restricted_path in (f"{path}/c/7", f"{path}/c", path):
        run_depotfs("chmod", "-R", "755", path)
        for _ in range(3):
            assert reader.cat(list(expected)) == expected
        run_depotfs("chmod", "700", restricted_path)
        with pytest.raises(PermissionError):
            reader.cat_file(f"{path}/c/7")


def test_misspelled_option_is_refused() -> None:
    with pytest.raises(TypeError, match="confg"):
        DepotFileSystem(confg="other.json")


def test_changes_are_seen_at_once_while_listings_are_cached(run_url: str) -> None:
    filesystem, path = fsspec.filesystem("depotfs"), run_url.removeprefix("depotfs://")
    expected = {f"{path}/c/{index}": b"first" for index in range(40)}
    filesystem.pipe(expected)
    for index in range(10):
        replaced, created = f"{path}/c/{index}", f"{path}/c/new-{index}"
        assert filesystem.cat([*expected, created], on_error="omit") == expected
        for changed in (replaced, created):
            run_depotfs("put", "-", changed, input=b"second")
            assert filesystem.cat_file(changed) == b"second"
            expected[changed] = b"second"


def test_results_of_glob_are_moved_and_removed(run_url: str) -> None:
    filesystem, path = fsspec.filesystem("depotfs"), run_url.removeprefix("depotfs://")
    filesystem.pipe({f"{path}/{name}": b"" for name in ("a/x1", "a/x2", "a/x[1]", "b/x2", "b/sub/y")})
    filesystem.rm(f"{path}/a/x[1]")
    with pytest.raises(FileExistsError):
        filesystem.mv(filesystem.glob(f"{path}/*/x2"), f"{path}/c")
    filesystem.mv(filesystem.glob(f"{path}/a/x*"), f"{path}/c")
    filesystem.rm(filesystem.glob(f"{path}/b/**"), recursive=True)
    assert filesystem.find(path) == [f"{path}/c/x1", f"{path}/c/x2"]


def test_large_file_is_written_and_read_in_pieces_of_any_size(run_url: str) -> None:
    filesystem, generator = DepotFileSystem(), random.Random(1)
    content, lengths = generator.randbytes(40 << 20), [1, 5000, 70_000, 1 << 20, 3 << 20]
    with filesystem.open(f"{run_url}/data", "wb", block_size=4 << 20) as output:
        while (offset := output.tell()) < len(content):
            piece = content[offset : offset + 8 * generator.choice(lengths)]
            assert output.write(generator.choice([piece, memoryview(piece).cast("d")])) == len(piece)
    with filesystem.open(f"{run_url}/data") as file:
        for length in lengths[1:]:
            file.seek(0)
            assert b"".join(iter(functools.partial(file.read, length), b"")) == content
        for _ in range(100):
            offset, length = generator.randrange(len(content)), generator.choice(lengths)
            file.seek(offset)
            assert file.read(length) + file.read(length) == content[offset : offset + 2 * length]
