# The depot's data path

**Problem.** A put crosses three TLS hops within 8 CPU s/GB, and a paused depot in a chain must be named in about a second,
although back-pressure makes every hop look stuck. Figures are from the benchmarks in `internal/depot`: client and depots in one
process, 32 MiB items on tmpfs, eight streams, median (range) of three alternating runs, on a shared 32-vCPU machine.

## System calls under TLS

`crypto/tls` writes each 16 KiB record with its own system call, and reads little more than a record at a time.

| | Load, CPU s/GB | Load, MB/s | Three-hop store, CPU s/GB | Store, MB/s |
|---|---|---|---|---|
| Stock TLS (`baseline`) | 2.53 (2.32-2.53) | 5,853 | 9.14 (8.94-9.28) | 2,460 |
| **One write per 256 KiB chunk** (4ee9225) | 2.00 (1.94-2.05) | 6,756 | 8.41 (8.24-8.42) | 2,592 |
| 272 KiB read-ahead | 2.60 (2.49-2.60) | 5,544 | 9.11 (9.08-9.56) | 2,524 |
| Both | 2.06 (1.98-2.10) | 6,622 | 8.21 (8.10-8.45) | 2,597 |

Read-ahead was expected to gain as much as the writes did. It gained nothing measurable, probably because it adds a copy and
saves no wake-up, and was not kept.

Chunks of 1 MiB instead of 256 KiB also gained nothing: 8.23 (8.20-8.47) against 8.03 (7.68-8.32) s/GB for a store, and 2.03
for a load either way.

## What is left

In the profile of a store, AES-GCM takes 23%, writing to tmpfs 20%, sending 10%, receiving 11%, BLAKE3 7% and copies in user space 5%.
Go 1.26's AES-GCM does not use VAES. Kernel TLS could not be tried: the test machine's kernel does not offer it.

The first profile showed 36% in the kernel's page clearing, and 14.6 to 17 s/GB. That was the virtual machine fetching pages that it
had returned to its host; touching memory just before a run removed it.

## The whole system, kernel included

`perf record -g` on all CPUs, with a client, 5 managers and 12 depots on tmpfs, on a quiet 32-vCPU AMD EPYC without AVX-512.
One put of 2 GiB that cost 10.9 CPU s/GB, in a build with most of the experiments below switched on:

| Part | s/GB | What would remove it |
|---|---|---|
| Socket calls: copies 0.88, the rest mostly TCP and BBR's pacing timers | 2.45 | Not ours: on loopback the sender also runs the receiver's TCP |
| AES-GCM, six passes | 2.03 | VAES in Go's `crypto` |
| Writes to tmpfs, three copies | 1.86 | Huge pages on tmpfs, a host setting |
| BLAKE3, four passes (0.74 on a CPU with AVX-512) | 1.70 | Depots that do not verify what they store |
| Copies in and under `crypto/tls` | 0.67 | Another TLS record layer |
| Reading the source | 0.20 | |
| Go scheduler, garbage collector, HTTP, consensus, interrupts | 1.98 | Fewer requests |

The first six rows are paid per byte and add up to 8.9, so **8 s/GB is below this machine's roofline** with stock TLS. A get
has one TLS hop, one hash, a read and a write of tmpfs: 3.0 s/GB with a client on 4 cores, which does not map its destination.

Each row below changes one thing in that build. Cells are three consecutive puts on one new cluster, in CPU s/GB, and the two
references were measured a minute apart. The variants did not alternate, so differences of 0.2 mean nothing.

| Change | Without | With | Kept |
|---|---|---|---|
| Register extents every 25 ms instead of every 4 ms | 11.4, 11.2, 10.8 | 10.7, 10.5, 10.5 | Yes, at 50 ms: 12.3, 11.9 became 12.0, 11.4 in a later pair |
| Raw socket system calls, so that the runtime hands no P to another thread | 10.7, 10.7, 10.7 | 10.7, 10.6, 10.7 | No |
| `TCP_NOTSENT_LOWAT` of 256 KiB, to keep queued bytes in cache | 10.7, 10.4, 10.5 | 10.7, 10.6, 10.7 | No |
| 64 KiB of read-ahead under TLS | 10.7, 10.6, 10.7 | 11.1, 10.7, 10.8 | No |
| One read deadline and one counter update per chunk instead of per record | 10.6, 10.5, 10.4 | 10.7, 10.5, 10.5 | No |
| 32 MiB of heap ballast in every process | 11.3, 10.7, 10.6 | 10.7, 10.5, 10.5 | No: it helps only a cold process, and 1,000 depots must fit in 16 MiB each |
| Reno instead of the host's BBR | 10.7, 10.6, 10.7 | 10.3, 10.0, 9.8 | No: it helps only on loopback, and the choice is the host's |
| Extents of 16 MiB instead of 4 MiB | 10.7, 10.5, 10.5 | 10.0, 9.7, 9.8 | No: followers on a slow link would wait longer. Files from 16 GiB get them anyway |

Against 12.2 and 12.0 on another host, chunks of 128 KiB gave 12.8, chunks of 512 KiB 12.1, and `GOMAXPROCS=6` on the nodes 12.3 (one put each).

**Wrong guesses.** An earlier profile was read as "20% wake-ups". This virtual machine samples by timer, so all work done with interrupts
off appears under `_raw_spin_unlock_irq*`. By call stack, more than half of that is page allocation and LRU upkeep for tmpfs, and futex and
socket wake-ups are 0.15 of 8.6 s/GB. That is why every cure for wake-ups above failed. Page clearing is not caused by how files are
written: the kernel has `init_on_alloc`, and clears whole-page writes and socket buffers alike. The BLAKE3 library starts no goroutine
for 64 KiB, and one goroutine already reads, forwards, hashes and writes each chunk.

**Small requests.** A store request started two ticker goroutines per hop and one for its last commit. With timers, and the commit in the
handler, a three-hop store of 4 KiB fell from 1,697, 1,875, 1,814 and 1,561 CPU µs to 1,623, 1,699, 1,617 and 1,370 (alternating, on
a loaded machine).

## Design choices that were not compared by measurement

- **Each hop watches only its successor.** If only the client watched, it could name a paused third hop but not release the first
  two, which are blocked writing to it. A hop that drops its own successor completes its copy, which can then seed a replacement.
- **Progress reports say what the hop waits for.** That separates a slow fsync (ten times the timeout), a slow sender and a slow successor
  (no limit) from a pause. The watchdog counts ticks, so a process that was itself paused blames nobody.
- **The body is forwarded unchanged**, with every hop's write key in it. Forwarding is then one write per chunk however small the items are.
- **The digest trails the item**, so the client reads its source once, and no depot keeps bytes that changed on the way.
- **A lease is reported from the arrival of the request.** "Time left now", aged from the send time, would be negative for a transfer
  that outlasts a short lease.
- **Store requests have their own connection pool.** `http.Transport` owns the writes of a request body, so they could not be coalesced.

A test on two loaded cores found that `http.Transport` does not retry when writing a body to a stale pooled connection fails, even
for an idempotent request: the first call after a depot's restart failed. The client now retries those itself. A store cannot be
replayed, so it still reports such a connection as unreachable.
