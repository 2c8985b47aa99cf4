"""The fsspec file system."""

import asyncio
import base64
import errno
import os
import posixpath
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial as bind
from glob import has_magic
from itertools import compress
from pathlib import PurePosixPath
from typing import Any

from fsspec.asyn import AsyncFileSystem, get_loop, mirror_sync_methods, sync, sync_wrapper
from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.utils import stringify_path

from depotfs._agent import Agent
from depotfs._arguments import (
    LocalPaths,
    Pair,
    is_pattern,
    is_single_path,
    list_parents,
    order_parents_first,
    to_path_list,
    unwrap_local_file,
)
from depotfs._cachedwrites import check_cached_files_complete
from depotfs._cancellation import cancel_on_error, defer_cancellation, run_in_thread
from depotfs._client import Client, decode_name, to_absolute_path
from depotfs._local import download_file, get_default_permissions, upload_file
from depotfs._mapper import LiteralMapper, LiteralPath
from depotfs._reader import FileReader
from depotfs._resumption import pair_resumably
from depotfs._transaction import RestoringTransaction, check_no_enclosing_transaction
from depotfs._trees import encode_jobs, make_batch_identity
from depotfs._writer import FileWriter, TextWriter, register_closing_codecs

Entry = dict[str, Any]

# Each concurrent request takes a thread and up to two file descriptors.
DEFAULT_BATCH_SIZE = 64
WRITE_MODES = {"overwrite": "wb", "create": "xb"}
# Options of s3fs and of fsspec's listings cache. They are accepted, and have no meaning here.
IGNORED_OPTIONS = frozenset(
    """anon cache_regions client_kwargs config_kwargs default_fill_cache endpoint_url fixed_upload_size key
    listings_expiry_time local_expiry_check max_concurrency max_paths password profile requester_pays
    s3_additional_kwargs secret session token use_listings_cache use_ssl username version_aware""".split()  # noqa: SIM905
)
# The blocking methods that change remote or local files from other threads.
MUTATING_METHODS = (
    "copy cp_file get get_file makedirs mkdir mv pipe pipe_file put put_file rm rm_file rmdir".split()  # noqa: SIM905
)
ABSENT_KEY_ERRORS = (FileNotFoundError, IsADirectoryError, NotADirectoryError)


class ReadError(RuntimeError):
    """``cat`` could not read a file that may exist. ``errno`` is that of the ``OSError`` that is its cause.

    A mapper reads through ``cat``, and some of its callers, such as zarr 2, take every ``OSError`` for an absent key.
    """

    errno: int | None = None


class ThreadIdentifier:
    """A class attribute whose value identifies the thread that reads it."""

    def __get__(self, _instance: object, _owner: type) -> int:
        return threading.get_ident()


class DepotFileSystem(AsyncFileSystem):
    """The files of a depotfs cluster.

    ``depotfs:///runs/a``, ``depotfs://runs/a``, ``/runs/a`` and ``runs/a`` are the same file. Names in results start
    with a slash only if the argument did, as pyarrow requires.

    Args:
        config: The client configuration. By default it is the one that the ``depotfs`` program uses.
        executable: The ``depotfs`` program.
        partial: List and read only what is saved of an unfinished tree. By default its unfinished files, and one named
            ``!UNFINISHED``, are listed and cannot be read, so that no program takes a part of a run for the whole.
        default_block_size: The ``block_size`` of ``open``.
        default_cache_type: The ``cache_type`` of ``open``.
        **kwargs: Passed to ``fsspec.asyn.AsyncFileSystem``.
    """

    protocol = "depotfs"
    transaction_type = RestoringTransaction
    # A transaction belongs to an instance, so fsspec must cache one for each thread, as for its local file system.
    _thread_identifier = ThreadIdentifier()
    _extra_tokenize_attributes = ("_thread_identifier",)

    def __init__(
        self,
        config: str | os.PathLike[str] | None = None,
        executable: str = "depotfs",
        partial: bool = False,
        default_block_size: int | None = None,
        default_cache_type: str = "readahead",
        **kwargs: Any,
    ) -> None:
        if unknown := kwargs.keys() - IGNORED_OPTIONS - {"asynchronous", "loop", "batch_size"}:
            raise TypeError(f"unknown storage options: {', '.join(sorted(unknown))}")
        super().__init__(**kwargs | {"batch_size": kwargs.get("batch_size") or DEFAULT_BATCH_SIZE})
        self.client = Client(Agent(executable, config), bool(partial))
        self.default_block_size, self.default_cache_type = default_block_size, default_cache_type
        mirror_sync_methods(self)
        for name in MUTATING_METHODS:
            setattr(self, name, cancel_on_error(getattr(self, name)))

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(element) for element in path]
        stripped = super()._strip_protocol(path).lstrip("/")
        return "/" + stripped if stringify_path(path).startswith("/") else stripped

    @property
    def loop(self) -> asyncio.AbstractEventLoop | None:
        """The event loop of this process. A forked child gets a new one."""
        self._pid: int
        if self._pid != os.getpid():
            self._loop, self._pid = None if self.asynchronous else get_loop(), os.getpid()
        return self._loop

    @property
    def _intrans(self) -> bool:
        """A forked child is outside its parent's transaction, which would never commit its files."""
        return self._transaction_pid == os.getpid()

    @_intrans.setter
    def _intrans(self, is_active: bool) -> None:
        self._transaction_pid = os.getpid() if is_active else None

    async def _call(self, operation: str, path: str, **arguments: Any) -> Any:
        is_idempotent = operation not in ("move", "remove") and not arguments.get("exclusive")
        call = self.client.call if is_idempotent else self.client.call_once
        if operation not in ("stat", "list"):
            self._check_transaction()
            call = defer_cancellation()(call)
        try:
            return await run_in_thread(lambda: call(operation, self._strip_protocol(path), **arguments))
        except FileNotFoundError as error:
            if operation in ("move", "remove") and has_magic(stringify_path(path)):
                error.add_note("rm and mv take no patterns: pass them the result of glob")
            raise

    def _check_transaction(self) -> None:
        if self.asynchronous and not self._intrans:
            check_no_enclosing_transaction()

    def _list_deferred_writes(self, path: str, recursive: bool) -> list[FileWriter]:
        """Return the complete files of the transaction at ``path``, and with ``recursive`` below it."""
        changed_path = PurePosixPath(to_absolute_path(self._strip_protocol(path)))
        files = []
        for file in list(self.transaction.files) if self._intrans else []:
            file_path = PurePosixPath(to_absolute_path(file.path))
            if file.closed and (file_path == changed_path or (recursive and changed_path in file_path.parents)):
                files.append(file)
        return files

    def _discard_deferred_writes(self, path: str, recursive: bool = False) -> None:
        """Keep the commit of a transaction from undoing the removal or replacement of ``path``, which was immediate."""
        for file in self._list_deferred_writes(path, recursive):
            file.discard()

    async def _list_replaced_writes(self, source_fs: Any, pair: Pair) -> list[FileWriter]:
        """Return the complete files of the transaction that the copy of a tree is going to replace."""
        files = []
        for file in self._list_deferred_writes(pair.destination, recursive=True):
            names = PurePosixPath(to_absolute_path(file.path)).relative_to(to_absolute_path(pair.destination)).parts
            if len(names) <= (pair.maxdepth or len(names)) and await source_fs._lexists(
                posixpath.join(pair.source, *names)
            ):
                files.append(file)
        return files

    def _record_immediate_write(self, path: str) -> None:
        if self._intrans:
            self.transaction.saved_paths.append(self._strip_protocol(path))

    # Names. Only a missing path reads as absent: the inherited methods would also hide an outage or a refusal.

    async def _info(self, path: str, **_: Any) -> Entry:
        entry = decode_entry(self._strip_protocol(path), await self._call("stat", path))
        return entry | await self._call("stat", path, follow=True) if entry["islink"] else entry

    async def _get_type(self, path: str, follow: bool) -> str | None:
        try:
            return str((await self._call("stat", path, follow=follow))["type"])
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.ELOOP):
                return None
            raise

    async def _exists(self, path: str, **_: Any) -> bool:
        return await self._get_type(path, follow=True) is not None

    async def _lexists(self, path: str, **_: Any) -> bool:
        return await self._get_type(path, follow=False) is not None

    async def _isfile(self, path: str) -> bool:
        return await self._get_type(path, follow=True) == "file"

    async def _isdir(self, path: str) -> bool:
        return await self._get_type(path, follow=True) == "directory"

    async def _islink(self, path: str) -> bool:
        return await self._get_type(path, follow=False) == "symlink"

    async def _modified(self, path: str, **_: Any) -> datetime:
        return datetime.fromtimestamp((await self._info(path))["mtime"], UTC)

    async def _list_entries(self, path: str, recursive: bool = False) -> list[Entry]:
        """Return the entry at ``path``, and then those below it."""

        async def describe_target(link: Entry) -> None:
            # Only a link to a file takes the type of its target, so that no walk follows a link.
            try:
                target = await self._call("stat", link["name"], follow=True)
                link.update(target if target["type"] == "file" else {})
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.EACCES, errno.ELOOP):
                    raise

        root = self._strip_protocol(path)
        entries = [decode_entry(root, reply) for reply in await self._call("list", root, recursive=recursive)]
        await gather_results(describe_target, [entry for entry in entries if entry["islink"]])
        return entries

    async def _ls(self, path: str, detail: bool = False, **_: Any) -> list[Any]:
        root, *children = await self._list_entries(path)
        entries = sorted(children, key=lambda entry: entry["name"]) if root["type"] == "directory" else [root]
        return entries if detail else [entry["name"] for entry in entries]

    async def _find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        prefix: str = "",
        skip_unreadable: bool = False,
        **_: Any,
    ) -> Any:
        async def list_children(directory: Entry) -> list[Entry]:
            with suppress(*[PermissionError] if skip_unreadable else []):
                return (await self._list_entries(directory["name"]))[1:]
            return []

        if maxdepth is not None and maxdepth < 1:
            raise ValueError(f"maxdepth is {maxdepth}, expected at least 1")
        try:
            root, *level = await self._list_entries(path, recursive=maxdepth is None)
        except FileNotFoundError:
            return {} if detail else []
        level = [entry for entry in level if entry["name"].startswith(posixpath.join(root["name"], prefix))]
        entries = [root, *level] if root["name"] else [*level]
        for _depth in range(1, maxdepth or 1):
            listings = await gather_results(list_children, [entry for entry in level if entry["type"] == "directory"])
            if not (level := [entry for listing in listings for entry in listing]):
                break
            entries += level
        found = {entry["name"]: entry for entry in entries if withdirs or entry["type"] != "directory"}
        return dict(sorted(found.items())) if detail else sorted(found)

    async def _glob(self, path: str, maxdepth: int | None = None, **kwargs: Any) -> Any:
        # As in a shell, another user's private directory does not fail "/runs/*/plot.h5".
        return await super()._glob(stringify_path(path), maxdepth, skip_unreadable=True, **kwargs)

    async def _walk(self, path: str, *args: Any, **kwargs: Any) -> AsyncIterator[Any]:
        def raise_unless_missing(error: OSError) -> None:
            if not isinstance(error, FileNotFoundError):
                raise error

        async for level in super()._walk(path, *args, **{"on_error": raise_unless_missing} | kwargs):
            yield level

    async def _du(self, path: str, total: bool = True, maxdepth: int | None = None, **kwargs: Any) -> Any:
        entries = await self._find(path, maxdepth, detail=True, **kwargs)
        sizes = {name: entry["size"] for name, entry in entries.items()}
        return sum(sizes.values()) if total else sizes

    async def _match_paths(self, patterns: Any, maxdepth: int | None) -> list[str]:
        """Expand one glob pattern or several. The name of an existing entry is never taken for a pattern."""
        paths: list[str] = []
        for argument in to_path_list(patterns):
            pattern = self._strip_protocol(argument)
            is_literal = isinstance(argument, LiteralPath) or not await is_pattern(self, pattern)
            paths += [pattern] if is_literal else await self._glob(pattern, maxdepth)
        if patterns and not paths:
            raise FileNotFoundError(errno.ENOENT, "Nothing matches", patterns)
        return paths

    async def _expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> Any:
        paths = await self._match_paths(path, maxdepth)
        if recursive and paths:
            if maxdepth is not None and is_single_path(path) and paths != [self._strip_protocol(path)]:
                maxdepth -= 1  # the pattern has taken one level
            arguments = set(self._strip_protocol(to_path_list(path)))
            trees = await gather_results(lambda root: self._expand_tree(root, maxdepth, root not in arguments), paths)
            if not any(trees):
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
            # A missing argument stays, as without recursive, so that the caller's on_error applies to it.
            skipped_roots = [root for root, tree in zip(paths, trees, strict=True) if not tree]
            paths = [root for root in skipped_roots if not await self._lexists(root)]
            paths += [name for tree in trees for name in tree]
        return sorted(set(paths))

    async def _expand_tree(self, root: str, maxdepth: int | None, was_listed: bool = True) -> list[str]:
        """Return what a copy of ``root`` needs. Links are followed, dangling ones are skipped, and a cycle is ELOOP."""
        try:
            await self._info(root)
        except FileNotFoundError:
            if was_listed and not await self._lexists(root):
                raise
            return []
        names = [root]
        entries = await self._find(root, maxdepth, withdirs=True, detail=True) if maxdepth != 0 else {}
        for name, entry in entries.items():
            if entry["type"] != "other":
                names.append(name)
            elif name != root:
                depth = len(PurePosixPath(name).relative_to(root).parts)
                names += await self._expand_tree(name, maxdepth and maxdepth - depth)
        return names

    # Contents

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: dict[str, Any] | None = None,
        compression: str | None = None,
        **kwargs: Any,
    ) -> Any:
        if "r" in mode:
            return super().open(path, mode, block_size, cache_options, compression, **kwargs)
        if "b" not in mode:
            text_options = {name: kwargs.pop(name) for name in ("encoding", "errors", "newline") if name in kwargs}
            binary = self.open(path, mode.replace("t", "") + "b", block_size, cache_options, compression, **kwargs)
            return TextWriter(binary, **text_options)
        compression = get_compression(self._strip_protocol(path), compression)
        writer = super().open(path, mode, block_size, cache_options, **kwargs)
        register_closing_codecs()
        return compr[compression](writer, mode=mode[0])

    def _open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        autocommit: bool = True,
        cache_options: dict[str, Any] | None = None,
        cache_type: str | None = None,
        **_: Any,
    ) -> FileReader | FileWriter:
        path, block_size = self._strip_protocol(path), block_size or self.default_block_size
        if mode == "rb":
            cache_type = cache_type or self.default_cache_type
            options = {"block_size": block_size, "cache_type": cache_type, "cache_options": cache_options}
            return FileReader(self, self.client.open_file(path), options)
        if mode == "xb":  # the catalog checks again, atomically, when the file is closed
            with suppress(FileNotFoundError):
                self.client.call("stat", path)
                raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        conditions = self._get_append_conditions(path) if mode == "ab" else {}
        arguments = {"permissions": get_default_permissions(), **conditions}
        return FileWriter(self, path, mode, arguments, block_size=block_size, autocommit=autocommit)

    def _get_append_conditions(self, path: str) -> dict[str, str]:
        """Return the request arguments that make an append fail unless ``path`` still has its current content."""
        if self._intrans and to_absolute_path(path) in [to_absolute_path(file.path) for file in self.transaction.files]:
            return {}  # the transaction itself changes the file first
        try:
            return {"handle": self.client.call("stat", path, follow=True).get("handle", "")}
        except FileNotFoundError:
            return {"handle": ""}

    def cat(self, path: Any, *args: Any, **kwargs: Any) -> Any:
        """As in fsspec, but a file that may exist and cannot be read raises ``ReadError``, not ``OSError``.

        For a list it does so with ``on_error="return"`` too, with which a mapper omits the keys that have failed.
        """
        try:
            contents = sync(self.loop, self._cat, path, *args, **kwargs)
        except OSError as error:
            check_not_unreadable(error)
            raise
        for content in contents.values() if isinstance(path, list) else ():
            check_not_unreadable(content)
        return contents

    def get_mapper(self, root: str = "", *args: Any, **kwargs: Any) -> LiteralMapper:
        return LiteralMapper(root, self, *args, **kwargs)

    async def _cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> Any:
        path = self._strip_protocol(path)
        expected_range = (start, end - start) if start and end and 0 < start < end < 1 << 62 else ()
        entry = await self.client.open_with_content(path, *expected_range)
        if "content" in entry:
            return base64.b64decode(entry["content"])[start:end]
        return await run_in_thread(lambda: self.client.read_range(entry, start, end))

    async def _pipe(self, path: Any, *args: Any, **kwargs: Any) -> Any:
        return await super()._pipe(stringify_path(path) if is_single_path(path) else path, *args, **kwargs)

    async def _pipe_file(self, path: str, value: Any, mode: str = "overwrite", **_: Any) -> None:
        def add_to_transaction() -> None:
            with defer_cancellation(), self.open(path, WRITE_MODES[mode]) as output:
                output.write(data)

        data = value if isinstance(value, bytes) else memoryview(value).tobytes()
        if self._intrans:
            await run_in_thread(add_to_transaction)
        else:
            self._check_transaction()
            path, permissions = self._strip_protocol(path), get_default_permissions()
            await run_in_thread(lambda: self.client.write_bytes(path, WRITE_MODES[mode], data, permissions=permissions))

    # Transfers. The agent runs a tree whole, as the depotfs program would.

    async def _transfer_trees(self, operation: str, pairs: list[Pair], callback: Callback, **arguments: Any) -> None:
        if not pairs:
            return
        replaced: list[FileWriter] = []
        if operation != "get":
            self._check_transaction()
            for pair in pairs if self._intrans else ():
                replaced += await self._list_replaced_writes(LocalPaths() if operation == "put" else self, pair)
        jobs = encode_jobs(pairs, merges_siblings=operation == "put")
        await run_in_thread(lambda: self.client.transfer_trees(f"{operation}-trees", jobs, callback, **arguments))
        for file in replaced:
            file.discard()
        for pair in pairs if operation != "get" else ():
            self._record_immediate_write(pair.destination)

    async def _transfer_entries(
        self, transfer_entry: Callable[..., Awaitable[Any]], pairs: list[Pair], callback: Callback = DEFAULT_CALLBACK
    ) -> None:
        """Transfer each file, or create each directory, after the directories among ``pairs`` that contain it."""

        async def transfer_pair(pair: Pair) -> None:
            await callback.branch_coro(transfer_entry)(pair.source, pair.destination)
            callback.relative_update(1)

        if pairs:
            callback.set_size(len(pairs))
        for batch in order_parents_first(pairs):
            await gather_results(transfer_pair, batch, self.batch_size)

    async def _get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Callback = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        follow_local_links: bool = False,
        inplace: bool = False,
        **_: Any,
    ) -> None:
        async with pair_resumably(self, rpath, LocalPaths(), unwrap_local_file(lpath), recursive, maxdepth) as pairs:
            get_entry = bind(self._get_file, follow_local_links=follow_local_links)
            trees = [pair for pair in pairs if (recursive or len(pairs) > 1) and pair.maxdepth != 0]
            await self._transfer_entries(get_entry, list_parents(pairs))
            await self._transfer_entries(get_entry, [*set(pairs).difference(trees)], callback)
            for parent in {os.path.dirname(tree.destination) for tree in trees}:  # the agent may have another umask
                with suppress(FileExistsError):  # the agent reports a parent that is no directory
                    await run_in_thread(bind(os.makedirs, parent, exist_ok=True))
            await self._transfer_trees("get", trees, callback, follow_local_links=follow_local_links, inplace=inplace)

    async def _get_file(
        self, rpath: str, lpath: Any, callback: Callback = DEFAULT_CALLBACK, follow_local_links: bool = False, **_: Any
    ) -> None:
        path = self._strip_protocol(rpath)
        await run_in_thread(lambda: download_file(self.client, path, lpath, callback, follow_local_links))

    def put(self, lpath: Any, rpath: Any, *args: Any, **kwargs: Any) -> None:
        check_cached_files_complete(self.client, lpath, rpath)
        sync(self.loop, self._put, lpath, rpath, *args, **kwargs)

    async def _put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Callback = DEFAULT_CALLBACK,
        batch_size: int | None = None,
        maxdepth: int | None = None,
        mode: str = "overwrite",
        **_: Any,
    ) -> None:
        lpath = unwrap_local_file(lpath)
        is_str_to_path = isinstance(lpath, str) and isinstance(rpath, os.PathLike)
        if is_str_to_path and os.path.isdir(LocalPaths._strip_protocol(lpath)):
            lpath += "/"  # as in fsspec, the Path is the directory's copy, even if it exists
        async with pair_resumably(LocalPaths(), lpath, self, rpath, recursive, maxdepth) as pairs:
            trees, entries = [], []
            for pair in pairs:
                is_file = os.path.isfile(pair.source)
                if is_file and len(pairs) > 1 and pair.derived_name_count and mode == "overwrite":
                    trees.append(replace(pair, maxdepth=pair.maxdepth or None))
                elif pair.maxdepth == 0 or not os.path.isdir(pair.source):
                    entries.append(pair)
                elif mode == "overwrite":
                    trees.append(pair)
                else:
                    raise ValueError(
                        f"mode is {mode!r}, but the directory {pair.source!r} is merged into its destination"
                    )
            await self._transfer_entries(self._put_file, list_parents(pairs))
            await self._transfer_entries(bind(self._put_file, mode=mode), entries, callback)
            await self._transfer_trees("put", trees, callback, batch=make_batch_identity(LocalPaths(), lpath))

    async def _put_file(
        self, lpath: str, rpath: str, callback: Callback = DEFAULT_CALLBACK, mode: str = "overwrite", **_: Any
    ) -> None:
        self._check_transaction()
        path = self._strip_protocol(rpath)
        await run_in_thread(lambda: upload_file(self.client, lpath, path, WRITE_MODES[mode], callback))
        self._discard_deferred_writes(path)
        self._record_immediate_write(path)

    async def _copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        on_error: str | None = None,
        maxdepth: int | None = None,
        **_: Any,
    ) -> None:
        """Unlike in fsspec, a missing source is an error by default, with ``recursive`` too."""
        async with pair_resumably(self, path1, self, path2, recursive, maxdepth) as pairs:
            if on_error == "ignore":
                pairs = list(compress(pairs, await gather_results(lambda pair: self._exists(pair.source), pairs)))
            trees = [pair for pair in pairs if (recursive or len(pairs) > 1) and pair.maxdepth != 0]
            await self._transfer_entries(self._cp_file, list_parents(pairs))
            await self._transfer_entries(self._cp_file, [*set(pairs).difference(trees)])
            await self._transfer_trees("copy", trees, DEFAULT_CALLBACK, batch=make_batch_identity(self, path1))

    async def _cp_file(self, path1: str, path2: str, **_: Any) -> None:
        await self._call("copy", path1, destination=to_absolute_path(self._strip_protocol(path2)))
        self._discard_deferred_writes(path2)
        self._record_immediate_write(path2)

    # Changes to the namespace. Each file or tree is moved or removed by one atomic command.

    async def _mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        if not create_parents:
            await self._info(self._parent(path))
        await self._makedirs(path)

    async def _makedirs(self, path: str, exist_ok: bool = False) -> None:
        await self._call("mkdir", path, exclusive=not exist_ok, permissions=get_default_permissions())

    async def _rmdir(self, path: str) -> None:
        await self._call("remove", path, directory=True)

    async def _rm_file(self, path: str, **_: Any) -> None:
        await self._remove_entry(path, recursive=False)

    async def _remove_entry(self, path: str, recursive: bool) -> None:
        if removal := await self._call("remove", path, recursive=recursive, restorable=self._intrans):
            self.transaction.removals.append(removal)
        self._discard_deferred_writes(path, recursive)
        if removal:
            await self._record_siblings(posixpath.dirname(decode_name(removal["path"])))

    async def _record_siblings(self, directory: str) -> None:
        """Let a rollback tell a write into an existing sibling of a removed entry from one that succeeds that entry."""
        sibling_names = self.transaction.sibling_names
        if directory not in sibling_names:
            sibling_names[directory] = []
            with suppress(OSError):  # the removal has succeeded
                _, *replies = await self._call("list", directory)
                sibling_names[directory] = [decode_name(reply["relative_path"]) for reply in replies]

    async def _rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        """Remove exactly the given paths. As in fsspec's local file system, none is a pattern."""
        paths = self._strip_protocol(to_path_list(path))
        if recursive and maxdepth is not None:
            raise ValueError(f"maxdepth is {maxdepth}, but a tree is removed whole")
        paths = select_outermost_paths(paths) if recursive else list(dict.fromkeys(paths))
        await gather_results(lambda name: self._remove_entry(name, bool(recursive)), paths)

    async def _mv_file(self, path1: str, path2: str, into: bool = False) -> None:
        async def get_handle(file: FileWriter) -> Any:
            with suppress(FileNotFoundError):
                return (await self._call("stat", file.path)).get("handle")

        files = self._list_deferred_writes(path2, recursive=True)
        previous_handles = await gather_results(get_handle, files)
        await self._call("move", path1, destination=to_absolute_path(self._strip_protocol(path2)), into=into)
        self._record_immediate_write(path2)
        for file, previous, current in zip(
            files, previous_handles, await gather_results(get_handle, files), strict=True
        ):
            if current not in (None, previous):  # the commit must not undo the move
                file.discard()

    async def _mv(self, path1: Any, path2: Any, recursive: bool = True, maxdepth: int | None = None, **_: Any) -> None:
        """Move ``path1`` to ``path2``, or into it if that is a directory. ``"a/"`` stands for the contents of ``a``."""
        if maxdepth is not None:
            raise ValueError(f"maxdepth is {maxdepth}, but a tree is moved whole")
        if not is_single_path(path2):
            for source, destination in list(zip(to_path_list(path1), path2, strict=True)):
                await self._mv_file(source, destination)
            return
        sources = select_outermost_paths(self._strip_protocol(to_path_list(path1)))
        if is_single_path(path1):
            moves_contents = stringify_path(path1).endswith("/") and await self._isdir(path1)
            if moves_contents or not stringify_path(path2).endswith("/"):
                return await self._mv_file(path1, path2, into=not moves_contents)
        names = [posixpath.basename(source) for source in sources]
        if len(set(names)) < len(names):
            raise FileExistsError(errno.EEXIST, "Several sources would get the same name in", path2)
        for source, name in zip(sources, names, strict=True):
            await self._mv_file(source, posixpath.join(self._strip_protocol(path2), name))

    # fsspec derives the other blocking methods from the coroutines itself.
    lexists = sync_wrapper(_lexists)
    islink = sync_wrapper(_islink)
    modified = sync_wrapper(_modified)
    rmdir = sync_wrapper(_rmdir)
    mv = sync_wrapper(_mv)


def decode_entry(root: str, reply: Entry) -> Entry:
    relative_path = reply.pop("relative_path", None)
    name = posixpath.join(root, decode_name(relative_path)) if relative_path else root
    if reply["type"] == "symlink":
        return reply | {"name": name, "islink": True, "type": "other", "destination": decode_name(reply["destination"])}
    return reply | {"name": name, "islink": False}


def check_not_unreadable(result: object) -> None:
    if isinstance(result, OSError) and not isinstance(result, ABSENT_KEY_ERRORS):
        error = ReadError(str(result))
        error.errno = result.errno
        raise error from result


def select_outermost_paths(paths: list[str]) -> list[str]:
    """Drop each path that repeats another, or lies below another."""
    spellings = {PurePosixPath(posixpath.normpath(to_absolute_path(path))): path for path in paths}
    return [path for key, path in spellings.items() if not any(parent in spellings for parent in key.parents)]


async def gather_results(
    call: Callable[[Any], Awaitable[Any]], arguments: Iterable[Any], batch_size: int = DEFAULT_BATCH_SIZE
) -> list[Any]:
    """Run ``call`` concurrently for each argument. An error is raised only once every call has ended."""
    slots = asyncio.Semaphore(batch_size if batch_size > 0 else DEFAULT_BATCH_SIZE)

    async def run_call(argument: Any) -> Any:
        async with slots:
            return await call(argument)

    results = await asyncio.gather(*map(run_call, arguments), return_exceptions=True)
    for result in results:
        if isinstance(result, BaseException):
            raise result
    return results
