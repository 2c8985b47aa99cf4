"""Applies seeded sequences of operations to depotfs and to fsspec's local file system, and compares the outcomes."""

import errno
import multiprocessing
import os
import pickle
import random
import shutil
from collections.abc import Callable
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import fsspec
import pytest
from fsspec.implementations.local import LocalFileSystem
from support import run_depotfs

SEED_COUNT = int(os.environ.get("DEPOTFS_TEST_SEEDS", "3"))
STEP_COUNT = 50
FILES = ["a", "b", "d/a", "d/e/a", "d/é #%+&\udcff"]
SYMLINKS = {"to-a": "a", "to-d": "d", "d/to-b": "../b", "dangling": "new"}
NAMES = [*FILES, *SYMLINKS, "d", "d/e", "empty", "to-d/a", "to-d/new", "new", "d/new", "fresh/new", "a/below"]
SIZES = [0, 1, 1000, 65536, 200_001]


@dataclass
class Tree:
    """One copy of a tree. Both copies draw the same arguments, from generators with equal seeds."""

    filesystem: fsspec.AbstractFileSystem
    root: str
    generator: random.Random

    def spell(self, name: str) -> str:
        prefix = self.generator.choice(["/", "", "depotfs://", "depotfs:///"])
        return ("/" if self.is_local else prefix) + f"{self.root[1:]}/{name}"

    def to_name(self, path: str) -> str:
        return path.partition(self.root[1:])[2]

    def draw_content(self) -> bytes:
        return self.generator.randbytes(self.generator.choice(SIZES))

    @property
    def is_local(self) -> bool:
        return isinstance(self.filesystem, LocalFileSystem)


class NotComparableError(Exception):
    """depotfs differs from a local file system on purpose for these arguments."""


def read_slice(tree: Tree, name: str, _other: str) -> bytes:
    bounds = [None, 0, 1, 999, 65536, 70_000, 10**7, -1, -500]
    start, end, path = tree.generator.choice(bounds), tree.generator.choice(bounds), tree.spell(name)
    # The local cat_file fails, or reads to the end, if end precedes start.
    return tree.filesystem.cat_file(path)[start:end] if tree.is_local else tree.filesystem.cat_file(path, start, end)


def read_scattered(tree: Tree, name: str, _other: str) -> list[Any]:
    results = []
    with tree.filesystem.open(tree.spell(name), block_size=tree.generator.choice([None, 100, 1 << 20])) as file:
        for _ in range(5):
            file.seek(tree.generator.choice(SIZES))
            results += [file.read(tree.generator.choice([-1, *SIZES])), file.readline(), file.tell()]
    return results


def read_across_replacement(tree: Tree, name: str, _other: str) -> None:
    filesystem, path = tree.filesystem, tree.spell(name)
    expected = filesystem.cat_file(path)
    with filesystem.open(path) as file:
        head, pickled = file.read(10), pickle.dumps(file)
        filesystem.pipe_file(path, tree.generator.randbytes(len(expected)))
    if not tree.is_local:  # a local file is overwritten in place
        try:
            assert head + pickle.loads(pickled).read() == expected, "two versions were joined"
        except OSError as error:
            assert error.errno == errno.ESTALE


def write_file(tree: Tree, name: str, _other: str, mode: str) -> None:
    with tree.filesystem.open(tree.spell(name), mode, block_size=tree.generator.choice([None, 5 << 20, 1000])) as file:
        for _ in range(tree.generator.randrange(3)):
            file.write(tree.draw_content())


def copy_file(tree: Tree, name: str, other: str) -> None:
    if tree.is_local and not os.path.isfile(f"{tree.root}/{name}"):
        raise NotComparableError
    try:
        tree.filesystem.cp_file(tree.spell(name), tree.spell(other))
    except shutil.SameFileError:
        return


def move_entry(tree: Tree, name: str, other: str) -> None:
    source, destination = Path(tree.root, name), Path(tree.root, other)
    if tree.is_local and (name != other or source.is_symlink()) and destination.is_dir():
        # shutil refuses a name that exists in the directory, and lets a link replace the directory that it leads to.
        if os.path.lexists(destination / source.name) or os.path.realpath(source) == os.path.realpath(destination):
            raise NotComparableError
    elif tree.is_local and Path(os.path.realpath(source)) in Path(os.path.realpath(destination)).parents:
        raise NotComparableError  # through a link, shutil copies a directory into itself and then removes both
    elif tree.is_local and os.path.lexists(destination):
        return os.rename(source, destination)  # shutil would hide this error behind that of a copy
    tree.filesystem.mv(tree.spell(name), tree.spell(other), recursive=True)


def remove_entry(tree: Tree, name: str, _other: str) -> None:
    try:
        tree.filesystem.rm(tree.spell(name), recursive=tree.generator.random() < 0.5)
    except ValueError as error:  # zarr and FSMap expect the error of os.remove
        raise IsADirectoryError(errno.EISDIR, name) from error


def get_info(tree: Tree, name: str, _other: str) -> Any:
    info = tree.filesystem.info(tree.spell(name))
    return tree.to_name(info["name"]), info["type"], info["type"] == "file" and info["size"], info.get("destination")


def classify_path(tree: Tree, name: str, _other: str) -> list[bool]:
    return [getattr(tree.filesystem, method)(tree.spell(name)) for method in ("exists", "lexists", "isfile", "isdir")]


def find_names(tree: Tree, name: str, _other: str) -> list[str]:
    options = {"maxdepth": tree.generator.choice([None, 1, 2]), "withdirs": tree.generator.random() < 0.5}
    return sorted(map(tree.to_name, tree.filesystem.find(tree.spell(tree.generator.choice([name, ""])), **options)))


def match_pattern(tree: Tree, _name: str, _other: str) -> list[str]:
    pattern = tree.generator.choice(["*", "**", "*/a", "**/a", "d/*", "to-?", "to-d/*", "[ab]", "d*/*/", "absent/*"])
    return sorted(map(tree.to_name, tree.filesystem.glob(tree.spell(pattern))))


def walk_tree(tree: Tree, _name: str, _other: str) -> Any:
    levels = tree.filesystem.walk(tree.spell(""), maxdepth=tree.generator.choice([None, 1, 2]))
    return sorted((tree.to_name(path), sorted(directories), sorted(files)) for path, directories, files in levels)


Operation = Callable[[Tree, str, str], Any]
QUERIES: dict[str, Operation] = {
    "cat_file": read_slice,
    "read": read_scattered,
    "info": get_info,
    "exists": classify_path,
    "ls": lambda tree, name, _: sorted(map(tree.to_name, tree.filesystem.ls(tree.spell(name)))),
    "find": find_names,
    "glob": match_pattern,
    "walk": walk_tree,
}
CHANGES: dict[str, Operation] = {
    "unpickle": read_across_replacement,
    "pipe_file": lambda tree, name, _: tree.filesystem.pipe_file(tree.spell(name), tree.draw_content()) and None,
    **{f"open-{mode}": partial(write_file, mode=mode) for mode in ("wb", "xb", "ab")},
    "cp_file": copy_file,
    "mv": move_entry,
    "rm": remove_entry,
    "rmdir": lambda tree, name, _: tree.filesystem.rmdir(tree.spell(name)),
    "makedirs": lambda tree, name, _: tree.filesystem.makedirs(tree.spell(name), tree.generator.random() < 0.5),
}
OPERATIONS = QUERIES | CHANGES


def get_outcome(operation: Operation, tree: Tree, name: str, other: str) -> tuple[str, Any]:
    try:
        return "result", operation(tree, name, other)
    except NotComparableError:
        raise
    except Exception as error:
        return "error", errno.errorcode.get(getattr(error, "errno", None), repr(error)[:60])


def read_tree(root: Path) -> dict[str, bytes | str | None]:
    def read_entry(path: Path) -> bytes | str | None:
        return os.readlink(path) if path.is_symlink() else None if path.is_dir() else path.read_bytes()

    return {str(path.relative_to(root)): read_entry(path) for path in root.rglob("*")}


def create_tree(root: Path, generator: random.Random) -> None:
    for directory in ("d/e", "empty"):
        (root / directory).mkdir(parents=True)
    for name in FILES:
        (root / name).write_bytes(generator.randbytes(generator.choice(SIZES[1:])))
    for name, target in SYMLINKS.items():
        (root / name).symlink_to(target)


def has_unusable_parent(path: Path) -> bool:
    return any(os.path.lexists(parent) and not parent.is_dir() for parent in path.parents)


def has_dangling_parent(path: Path) -> bool:
    """Report whether ``path`` needs a directory behind a link. depotfs creates it, as it does any missing parent."""
    is_dangling = any(parent.is_symlink() and not parent.exists() for parent in path.parents)
    return is_dangling or (path.is_symlink() and not Path(os.path.realpath(path)).parent.is_dir())


def run_sequence(filesystem: fsspec.AbstractFileSystem, url: str, scratch: Path, kinds: list[str], seed: int) -> None:
    generator, remote_root = random.Random(seed), url.removeprefix("depotfs://") + f"/{seed}/tree"
    local_root, copy = scratch / str(seed) / "tree", scratch / f"copy-{seed}"
    create_tree(local_root, generator)
    run_depotfs("put", local_root, remote_root)
    mismatches = []
    for step in range(STEP_COUNT):
        kind, name, argument_seed = generator.choice(kinds), generator.choice(NAMES), generator.random()
        other = name if generator.random() < 0.2 else generator.choice(NAMES)
        paths, tree_before = [local_root / name, local_root / other], read_tree(local_root)
        local = Tree(LocalFileSystem(auto_mkdir=True), str(local_root), random.Random(argument_seed))
        if kind in CHANGES and any(map(has_dangling_parent, paths)):
            continue
        try:
            expected = get_outcome(OPERATIONS[kind], local, name, other)
        except NotComparableError:
            continue
        actual = get_outcome(OPERATIONS[kind], Tree(filesystem, remote_root, random.Random(argument_seed)), name, other)
        context = f"seed {seed}, step {step}: {kind} {name!r} {other!r}"
        if kind in CHANGES:
            if expected[0] == "error":  # the local file system leaves the parents that it has created
                for created in sorted(read_tree(local_root).keys() - tree_before.keys(), reverse=True):
                    (local_root / created).rmdir()
            shutil.rmtree(copy, ignore_errors=True)
            run_depotfs("get", "--no-sync", remote_root, copy)
            if differing := {name for name, _ in read_tree(copy).items() ^ read_tree(local_root).items()}:
                mismatches.append(f"{context}: the trees differ at {sorted(differing)}")
                run_depotfs("rm", "-r", remote_root)
                run_depotfs("put", local_root, remote_root)
        # Below a file, depotfs reports ENOENT to a reader, and the local auto_mkdir EEXIST to a writer.
        compared_length = 1 if expected[0] == "error" and any(map(has_unusable_parent, paths)) else 2
        if actual[:compared_length] != expected[:compared_length]:
            mismatches.append(f"{context}: got {actual!r:.300}, expected {expected!r:.300}")
    assert not mismatches, "\n".join(mismatches)


@pytest.mark.parametrize("kind", CHANGES)
def test_one_kind_of_change_matches_the_local_file_system(run_url: str, tmp_path: Path, kind: str) -> None:
    run_sequence(fsspec.filesystem("depotfs"), run_url, tmp_path, [kind], seed=0)


EXECUTORS: dict[str, Callable[[int], Executor]] = {
    "threads": ThreadPoolExecutor,
    "fork": partial(ProcessPoolExecutor, mp_context=multiprocessing.get_context("fork")),
    "spawn": partial(ProcessPoolExecutor, mp_context=multiprocessing.get_context("spawn")),
}


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
@pytest.mark.parametrize("executor", EXECUTORS)
def test_concurrent_sequences_match_the_local_file_system(run_url: str, tmp_path: Path, executor: str) -> None:
    run_seed = partial(run_sequence, fsspec.filesystem("depotfs"), run_url, tmp_path, list(OPERATIONS))
    first_seed = 1000 * list(EXECUTORS).index(executor)
    with EXECUTORS[executor](3) as pool:
        list(pool.map(run_seed, range(first_seed, first_seed + SEED_COUNT)))
