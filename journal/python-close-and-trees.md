# Python: only a clean close publishes, and trees run in Go

## The problem

`close` means both "release" and "commit", and the package guessed which from the caller's bytecode, stack frames and `sys.monitoring` events.
fsspec splits a tree into independent calls, so the package rebuilt modes, symlink rules and error checks in Python, and replaced two private
functions of `fsspec.generic`. Each fix found another case: some 45 files in `bugs/` begin with `python-`. A killed recursive `put` left no mark at all.

## Closing

| Option | Verdict |
|---|---|
| Discard a file that may be incomplete | `pickle.dump(value, fs.open(...))` would lose its only copy |
| Save it aside, and only warn | `except EOFError: file.close()` would return, and the program exit 0 with the old file |
| Save it aside, and raise `OSError` from `close` | `with fsspec.open(...)` calls a plain `close`, so this would replace every exception, Ctrl-C too |
| **Save it aside, and raise the handled exception again, with a note** | Chosen. In `with` and `finally` it was on its way anyway. `GeneratorExit` and `sys.exit(0)` look like success, and become `OSError` |

A file beyond 32 MiB is already streaming to its path when it turns out to be unclosed.

| Option | Verdict |
|---|---|
| Stream every file to the hidden name, and rename it | Followers see the hidden name, and the rename has no condition for `"xb"` and `"ab"`. It burdens the common case |
| Keep a local copy | It needs a disk as large as the file |
| Commit a pending file at another path | A new catalog command, for a rare case |
| **Copy the pending extents from depot to depot** (`client.Diversion`) | Chosen. An HTTP trailer asks for it |

At exit, a buffered file is saved aside but stays open: fsspec's text wrapper flushes only in its finalizer, and a later exit handler may still close it.

**Wrong guesses,** which a tester (a model) found. The finalizer of pyarrow's `ParquetWriter` then closed that open file, and published the part of a crashed program; a
`close` while the interpreter shuts down now counts as a finalizer's. And the finalizer of an `io` wrapper abandoned the file, so `json.dump(value, io.TextIOWrapper(file))`
spoiled a clean `with`; it now leaves the file open.

**What it costs.** A wrapper that calls `close` from its own finalizer before exit (`zip://` chains, pyarrow's writers), or hides the exception that it received, now
publishes a part, as on a local disk; the inspection had caught some of those. `simplecache::` closes a file by `put([cache_file], [path])` and never says when it
opened it, so any handled exception counts there. The cache's file name tells that call from a user's `put` of a report. Recording the time in `_strip_protocol`
would be exact more often, but is the kind of guess that this change removes. `fsspec.generic.rsync` ignores errors and modes again, as with every file system;
`test_other_programs.py` shows each case on the local one too.

### A codec that `fsspec.open` adds

`fsspec.open(url, "wb", compression="gzip").open()` returns a `GzipFile`, whose `close` writes a trailer and leaves our file open. Its finalizer does exactly
the same, so our file cannot tell them apart, and a clean close only warned. fsspec takes the codec from a registry with a public function,
`register_compression`. The first open for writing now registers each codec again, behind a callback that returns a `CompressedWriter` for our
files, and the unchanged codec for all others. That object gets `close` and `__del__` as different calls.

### Executions that look the same

A file system that recorded each call on its file, with its bytes and `sys.exc_info()`, gave these traces with pyarrow 25.0.0 and fsspec 2026.9.0.

| Must not publish | Must publish | What the file sees |
|---|---|---|
| `write_table`, a handled `KeyError`, then `del writer` | The same, then `writer.close()` | The same nine calls with the same bytes. The last is `close`, with no exception being handled. `ParquetWriter.__del__` only calls `self.close()` |
| `KeyError` ends `with fsspec.open("zip://member::URL", "wb")`, and is handled | A program writes a file, adds to it in an `except` clause, and closes it afterwards | Two writes, one during the exception, six more, and a clean `close`. The archive's finalizer makes that `close` after a successful block too |

Only the stack shows that a finalizer is the caller: `gc.callbacks` does not run when a reference count reaches zero, and neither library has a registry.
Refusing a file that was written during an exception would catch the archive, but would refuse every log that records one. So the caller has to say it,
with `with fs.open(...)`.

`mapper["dat?"]` calls `fs.cat("root/dat?")`, as a user does who means a pattern. `fs.get_mapper`, which zarr 2 uses, now returns a mapper that marks its paths as
literal. `fsspec.get_mapper(url)` builds fsspec's own class without asking the file system, so its call stays the same as the user's. The result for such
a key is a `dict` of the matches, never `bytes`. A literal `cat` would end that, and break every program that reads a pattern.

## Trees

Python only pairs the arguments, and sends the pairs as jobs in one request. Ending its side of the socket cancels them, and the response ends once nothing more can change.
`copy` writes the listing as a portable exNode, with the modes of the copy, and imports that.

- **Patterns are not translated** to `--include`: the syntaxes differ, and a match that is a symlink must be followed, as in a shell. Each match is an argument,
  and those of one directory are one upload. A literal `--include` for each match would cost matches times entries.
- **Several jobs are one batch.** Each job marked only its own tree, and a copy of a file marks nothing, so a kill or a failure between jobs left a part that read as whole.
  One more upload now declares a name in each receiving directory, and confirms it at the end. It is identified by the pattern and not by the matches, which
  may differ at the repetition. Declaring the matches instead cannot cover a directory that is created before its job begins. A kill before the batch leaves only empty directories.
  A killed copy also left the upload of each file in `uploads ls`, for the longer of two minutes and T. A repetition now replaces those, as it does a stream's.
- **One file still passes through Python.** File objects and pipes need that path, and the engine would give a temporary file the remote mode and time.
- **A directory in a list keeps its tree.** fsspec flattens it, which needed a second walk in Python, with its own check for unreadable directories.
- **The agent opens local paths,** so its identity now includes the mount namespace and the groups.
- **Wrong guess:** that `maxdepth` counts from the root of a pattern. fsspec counts it from each match, so `**` reaches 2n - 1 levels. A comparison with the local
  file system over 180 combinations found that.

## Measured

Seconds for three alternating runs, baed4339 first, on three local sites of one depot each, with 32 cores at a load average of 25 to 50.

| Work | baed4339 | With the engines |
|---|---|---|
| `put` of 5,000 files of 4 KiB | 12.3, 13.6, 16.4 | 0.62, 0.52, 0.51 |
| `get` of them, which now syncs | 20.4, 18.5, 27.9 | 1.14, 1.88, 1.65 |
| `copy` of them | 10.8, 10.7, 12.1 | 0.59, 0.63, 0.64 |
| Recursive `get` of a pattern with 1,000 matches | 6.1, 7.5, 10.0 | 1.80, 1.74, 1.25 |
| `put`; `get`; `copy` of 4 files of 64 MiB | 0.39-0.77; 0.16-0.56; 0.32-0.66 | 0.34-0.41; 0.35-0.51; 0.36-0.42 |
| `put`; `get`; `copy` of 10 small files | 0.05-0.08; 0.05-0.09; 0.08-0.11 | 0.07-0.09; 0.02-0.04; 0.06-0.12 |
| 1,000 calls of `cat_file`, whose code is unchanged | 1.04, 1.13, 1.21 | 0.77, 1.22, 1.49 |

A file that passes through Python costs about 4 ms, whatever the concurrency. So the matches of a pattern go to the engines without `recursive` too.
