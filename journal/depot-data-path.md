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

## Fills and pulls

With [late binding](late-binding.md), a put of 4 GiB on loopback fell from 2,134 to 1,446 MB/s, and rose from 11.7 to 15.5 CPU s/GB. These are `perf record -g` profiles of all processes
during one put and one get of 2 GiB on tmpfs, on an idle 32-vCPU EPYC without AVX-512, in CPU s/GB. Profiling adds 1 to 2 s/GB to a put. "Many streams" already had the first change of the next table.
"One stream" also had the flush, steps of 256 KiB and requests of 16 MiB.

| Part | Put: 19b02c2 | Many streams | One stream | Get, in the last build |
|---|---|---|---|---|
| AES-GCM: six passes; four for a get | 2.47 | 2.37 | 2.24 | 1.15 |
| Socket calls | 2.73 | 2.59 | 2.40 | 1.21 |
| Writes to tmpfs, mapped ones included | 2.21 | 2.27 | 2.18 | 1.42 |
| BLAKE3: five passes; two for a get | 2.19 | 2.04 | 1.97 | 0.65 |
| Reads from tmpfs | 0.52 | 1.47 | 1.57 | 0.23 |
| Copies in user space | 0.62 | 0.54 | 0.53 | 0.68 |
| **Paid for each byte** | **10.7** | **11.3** | **10.9** | **5.3** |
| Spinning on inode locks | | 0.81 | | |
| Scheduler, HTTP, handshakes, garbage collector and the rest | 3.5 | 3.7 | 2.4 | 1.5 |

So the aims of 9 and 3.5 s/GB are below this machine's roofline with stock TLS. The regression had three causes:

- **Up to eight streams for each file.** They spun on its inode lock, and each needed a connection. On a LAN there are now two, and the other streams carry other extents.
- **Two packets for each relayed block.** `net/http` kept the end of an HTTP chunk in its buffer, so the flush before each wait was a second system call and a second wake-up.
- **Five reads instead of two, which remains.** The client reads an extent once for its hashes and once to send it, and two depots read back what they relay. On a machine with AVX-512,
  over a third of that time was the kernel moving pages to the active list, under a lock that all processes shared.

Cells below are ranges of two or four puts of 4 GiB. The host's speed drifted: in the second series, 19b02c2 took 12.0 to 13.0 s/GB at the start and 10.7 to 10.8 at the end. Differences below 0.5 mean nothing.

| Series | Variant | MB/s | CPU s/GB | Kept |
|---|---|---|---|---|
| 1 | A write wakes only the readers of its block. Not measured against its parent | 1,546 to 1,610 | 14.3 to 14.5 | Yes |
| | That, and one stream for each replica | 1,616 to 1,687 | 13.2 to 13.3 | |
| | Two streams instead | 1,735 to 1,841 | 12.8 to 13.3 | Yes |
| | One stream, and the flush within the chunk's system call | 1,864 to 1,961 | 12.1 | The flush |
| | That, and reads, writes and wake-ups of 256 KiB instead of 64 | 1,841 to 1,964 | 12.1 to 12.5 | No |
| | The last, with requests of 16 MiB | 1,852 to 1,871 | 12.7 to 12.8 | No |
| | Instead, up to 2 MiB of each fill kept in memory for its relay | 1,737 to 1,911 | 12.4 to 12.7 | No: it adds a copy, and the reader probably lags by more |
| | Instead, 64 KiB of read-ahead under TLS | 1,853 to 1,878 | 12.2 to 12.6 | No, for the third time |
| 2 | The wake-ups and the flush, with many streams | 1,587 to 1,728 | 13.8 to 14.4 | |
| | One stream only for pulls | 1,785 to 1,851 | 12.1 to 12.6 | |
| | One stream for all | 1,695 to 1,975 | 11.9 to 13.7 | No: the first window has only two extents |
| | **Two streams for all** | 1,793 to 2,010 | 11.9 to 13.3 | Yes |
| | One stream, and a window of at least 512 MiB | 2,005 to 2,178 | 11.7 to 12.3 | No: a writer cannot tell that the later hops are on a LAN too |

The result, in nine puts that alternated by threes with 19b02c2, was 1,772 to 2,025 MB/s against 2,019 to 2,343, and 11.9 to 13.2 s/GB against 10.5 to 11.6.

The limit of two streams needs a measured round trip below 0.5 ms, because at 2 ms and 0.1% loss a stream is slow. Single runs of `bench/links` on an idle machine, before and after these changes:

| Scenario | Before | After |
|---|---|---|
| `lossy -scale 0.4`: `put`; `get`, s | 31.6; 27.7 | 27.5; 27.9 |
| `lossy-depots -scale 0.4` | 29.7; 26.2 | 28.2; 22.5 |
| `outputs-depots`: delivery, s | 30.0 | 28.9 |
| `site-cache -scale 0.2`: one reader; eight, in link times of one copy | 1.23; 1.17 | 1.22; 1.25 |

**A cache's copy under its mutex.** Blocks in memory are now served by reference. In four alternating series of three gets of 512 MiB, on new clusters at a load average of about 150, the depots took
5.2, 4.8, 4.9 and 4.6 s/GB against 5.5, 4.9, 5.0 and 4.8. That is about the copy's share of the profile, and within the noise.

**Other hash code.** On one core with AVX-512 disabled, zeebo's BLAKE3 0.3.0 hashed 2.5 to 2.8 GB/s, and the present library 2.5 to 2.9. With AVX-512 it was 3.2 to 3.6 against 5.5 to 6.7.

**Not built.** One of the five hash passes, and one of the reads, is the last read of a source whose times cannot be trusted, as on tmpfs. It cost 0.4 s/GB with AVX-512. If a whole file were hashed before any of it
was sent, the send could serve as that second read, but followers would wait for the hashing. AES-GCM with VAES needs a TLS record layer and cryptographic assembly of our own, which nobody here could audit.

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
