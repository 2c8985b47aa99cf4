# Python without S3

## The problem

The package was s3fs on a private gateway. S3 has no move, no symlink and no open file, so s3fs emulates them: a read could join two versions, a move of
a file onto another spelling of its name removed it, and a refused removal raised nothing. 64 processes started 64 gateways, of 943 MiB in all.

## Options

| Option | Verdict |
|---|---|
| Override the faulty methods of s3fs | Moves, symlinks and errors would still be missing from the protocol. Not built |
| Go as a shared library | It needs cgo, does not survive `fork`, and shares nothing between processes. Not built |
| A command for each operation | Each pays for its handshakes. Not built |
| **One agent for each user and configuration, with HTTP on a Unix socket** | Chosen. With 64 processes that had each read 1 MiB, it had 229 MiB resident, its cache included (one run) |

## Decisions

- **A handle is a value,** of the cluster, the content and the size. The agent keeps no table of open files, so pickling, `fork` and the agent's death need no code.
- **A response that fails midway is cut short,** and Python asks for the rest. That gets the error, or continues on a new agent.
- **One connection for each request,** so threads and children share nothing. One idle connection for each file system keeps the agent alive.
- **The socket is in `/tmp`.** `$XDG_RUNTIME_DIR` ends with the login, and each batch job has its own `$TMPDIR`.
- **Each control group has its own agent,** because a scheduler freezes and kills a job's whole group. A timeout could not tell a frozen agent from a slow one,
  and a write that it had received would be committed on resumption, after its repetition.
- **A thread for each asynchronous call.** Python's executors refuse work once the main thread has ended. The read of a small file [needs none](read-cache.md#tiny-chunks-in-python).
- **Results keep the argument's leading slash.** The released names had none, and pyarrow requires the one that it gave.
- **Listings are cached only while many files are being opened,** because [leases](read-leases.md) delay writers. [The gain](read-cache.md#each-parts-own-effect) is up to fourfold.

**Wrong guess:** that resolving symlinks before a write would cost little. Four dask workers wrote 32 chunks at 80 ms in 10.1, 10.5 and 11.1 s, against 8.4,
9.3 and 8.9 s through the gateway. A short write now sends its bytes while its path is resolved: 8.4, 8.4 and 7.9 s.

## The comparison with a local file system

`test_drawn_operations.py` applies seeded operations to both, and after each change compares the local tree with what `depotfs get` delivers. On 19b02c2 it
finds the joined versions of an unpickled file, the move onto another spelling, the directory that remains after a move, the exclusive open that empties a
file, and the unreadable symlink. A replacement during a download and a refused removal need a second actor, and have tests of their own.

In the new code it found that `makedirs` created the target of a dangling link, and that `find` listed such a link as a root. At first it stopped at the
first difference, which on 19b02c2 was nearly always an error number. It now restores the tree and reports them all.

The local file system is not always the better one: `shutil.move` of a link to a directory onto itself moves the link into that directory. Such arguments are skipped.
