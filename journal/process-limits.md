# Living within low limits

## Problem

Login nodes and batch jobs limit descriptors, threads and memory, and the client failed or printed a Go trace under each. Every reader
also kept up to 12 MiB outside the shared read-ahead budget, so the memory of a gateway or mount grew with the number of readers.

## Memory

A semaphore cannot be the only bound: stalled readers would hold all of it and block the others, which is why each reader had its own
reserve. The budget now uses a switch's dynamic threshold. A consumer may hold four times what is free, nothing blocks, and the reserve is
two blocks. An open file that has not been read for a second gives its buffers back when more than half of the budget is in use.

| Gateway with 300 stalled readers | Resident peak |
|---|---|
| The 320 MiB budget alone | 724 MiB |
| Also a garbage allowance of 25% with a 256 MiB ballast, instead of 100% with 64 MiB | 538 and 547 MiB |

The second row leaves a small heap the same 64 MiB between collections. A mount with 500 open files peaked at 435 MiB.

The ballast is gone, for the first reason below. The allowance is now set after each collection, from the live heap, to the same values.
In four runs, the gateway then peaked at 449 to 457 MiB, and the mount at 338 to 370.

## Wrong guesses

- **An untouched ballast takes no memory.** The runtime clears the whole of a new span if any of its pages was used before. A program of ten lines
  had its 256 MiB ballast resident in 48 of 100 runs, and the gateway above peaked at 768 and 783 MiB in some runs and at 507 to 516 in others.
- **`ulimit -d` limits the heap.** In a build with cgo it also counts 8 MiB of stack for each thread, and `pthread_create` failed first.
  The limit is now divided between threads and heap.
- **`main` is early enough to lower `GOMAXPROCS`.** Package initialization allocates enough to start a collection, which starts a thread for
  every core. The limit is applied by the `init` of a package with few imports.
- **A limit on connections is enough for a gateway.** With 128 descriptors and 200 clients, the readers' dials starved the one to the
  manager, and requests failed with 503 after 30 s. Readers now queue for their fetches before they dial.

## Open files of a download

One pool of slots would deadlock: a batch can hold a small file, which waits for a slot, ahead of the last piece of a large file that has one.
Large files take a slot before they are queued, and one-piece files take one from a second pool when their bytes have arrived.
