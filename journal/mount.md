# The mount

## One content per open file

The kernel keeps one page cache per inode, so with one inode per path an open file could see pages of its replacement. Each
content has its own inode instead. That also lets the page cache survive from one open to the next.

## Page cache or direct I/O

Sequential read with `dd bs=1M`, in seconds:

| Machine, file | `get` | Page cache | Page cache, 256 KiB requests | Direct I/O |
|---|---|---|---|---|
| 32 cores, 4 GiB, splicing on | 1.70, 1.86, 1.81 | 4.40, 8.62, 8.70 | | 3.08, 3.00, 3.33 |
| 4 cores, 1 GiB, splicing off | 2.01, 1.23, 1.08 | 1.37, 1.31, 1.23 | 1.44, 1.29, 1.50 | 1.15, 1.10, 1.12 |

In the first row go-fuse tried to splice each 1 MiB reply, failed because it exceeded the pipe size, and logged that. Splicing is
now off, which took the page cache on 32 cores from 21-39% of the rate of `get` to 47-50% (with a 2 GiB file).

**Chosen:** the page cache, although direct I/O streams faster. With direct I/O every small read and every repeated read is a
FUSE request, and those are what analysis programs make. Whole files are better fetched with `get` or `cat`.

## Name cache

`ls -lR` of 2,560 files on a local cluster took 8.24, 7.66 and 7.24 s with a catalog request per lookup, and 0.10, 0.07 and 0.08 s
with names cached. But a cached name lets a user open the old content right after their own `put` was acknowledged, which
depotfs promises never to do. So `--name-cache` exists and is off by default.
