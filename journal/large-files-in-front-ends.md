# Large files through streams, the gateway, the mount and Python

One file of 1.5 GB on tmpfs, with one replica, so that the front end's serial work shows. Everything ran on five cores of a busy EPYC, on which Go's MD5 takes 790 MB/s.
Cells are MB/s, from one to three runs. "Before" already had [MD5s on demand](md5-on-demand.md).

| Path | Before | After | Limit now |
|---|---|---|---|
| `put`; `get`; `cat` | 1,119; 1,154; 1,997 | | The five cores |
| `put -` from a file; from a pipe | 833 to 1,039; 690 | | The pipe's 64 KiB |
| Mount, `dd` | 1,284 to 1,445 | | |
| Gateway, one GET; `s5cmd cp` from it | 1,380 to 1,620; 759 to 878 | | |
| Gateway, one PUT | 428 | 500 in a new process, then 600 to 690 | The MD5, which is the response's ETag |
| Gateway, `s5cmd cp` to it | 454 | 452 to 512 | The five cores: MD5 and SHA-256 are half of the gateway's time |
| Gateway, a HEAD that computes the MD5 | 639 | 689 | The MD5 |
| **Python, reads of 8 MiB** | 349 | 941 to 1,053 | |
| **Python, reads of 64 KiB** | 120 | 682 to 737 | |
| **Python, writes of 8 MiB,** three replicas | 201 | 440 to 470 | The five cores: `put` has 500 |
| **`put -` at 100 ms and 2.4 Gbit/s,** three replicas | 94 | 125 | A file had 135, mostly for slow start |

- **Python's reads** made a request for every 32 KiB, and fsspec's cache copied a long read twice. The read-ahead now grows with a sequence, and a long read is returned as it arrives.
- **Python's writes** filled a new buffer of 32 MiB, and only then sent it. Only the first 32 MiB must be buffered, so that a short file can be sent again. The rest now goes at once.
- **A stream** holds each buffer until its extents are registered, about 2.7 s on that path, so 256 MiB capped it at any link rate. Its memory now follows the goodput, times six times the fastest
  upload of a buffer. The typical upload would not do: it includes the queue that more memory lengthens. The client then took 780 MiB on that path, and still 295 on loopback.
- **Hashes** of a PUT ran in the goroutine that reads the body. Handing over two buffers in turn gave 495 MB/s, and slowed the HEAD to 572, because each hash slept between buffers. A queue of eight keeps it busy.

**Not kept.** A larger pipe for `put -`: 1 MiB gave 20% and 256 KiB 12%, but a user has only 64 MiB of pipe buffers before all new pipes shrink, and a node runs many ranks. A larger socket buffer
for Python's agent gained nothing.
