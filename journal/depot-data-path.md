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
