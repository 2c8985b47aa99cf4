# CPU per byte on one machine

An idle virtual machine with 32 EPYC vCPUs, without AVX-512, ran the clients, 5 managers and 12 depots at 6 sites, on tmpfs. Every run had new random data, and every byte was compared.

    go run ./bench/deliver -scratch /dev/shm -workload large -size 8GiB [-follow -s3-endpoint URL]
    go run ./bench/deliver -scratch /dev/shm -workload small -file-size 256MiB -size 8GiB

## After [MD5s on demand](md5-on-demand.md) and [one read](source-reads.md)

This was 89b251f7 and its parent, before uploads spread over a site's depots. The host had other tenants during the runs of `put` and of small files.

| Work | Result | Peer |
|---|---|---|
| `put` of one 8 GiB file, two runs | 1,823 and 2,159 MB/s; client 2.0 and 2.1 s/GB; depots 9.3 and 11.0 | |
| `put` of 32 files, two runs | 1,556 and 2,160 MB/s; client 2.0 and 2.6 s/GB; depots 9.6 and 11.5 | |
| Delivery with a follower, one file; 32 files; one run each | 1,395; 1,377 MB/s | MinIO, `put` and then `get`: 922; 1,689 |
| 10,000 files of 64 KiB, median (worst) of three: `put`; `get` | 9,161 (8,257); 17,294 (15,856) files/s | SeaweedFS: 3,100; 5,504 |

On five cores of a busy EPYC with AVX-512, 549b3355 alternated with the release, baed4339, on 1.5 GiB. Cells are the median (worst) of three. The five cores limit every rate but the first.

| `put` | MB/s | Client, s/GB | Depots, s/GB |
|---|---|---|---|
| One file, release | 277 (275) | 3.52 (3.55) | 7.33 (7.42) |
| One file | 467 (457) | 1.95 (2.02) | 7.56 (7.60) |
| 32 files, release | 388 (381) | 3.60 (3.64) | 7.43 (7.49) |
| 32 files | 459 (386) | 2.03 (2.27) | 7.35 (8.70) |

The depots' CPU is unchanged, so their figure for H3 depends on the machine and its load.

## Why delivery misses H2

Twice MinIO's rate for one file is 1,840 MB/s, and 1.2 times for 32 files is 2,030. The delivery took 18.3 CPU s/GB, so it kept 25.5 of the 32 vCPUs busy, and all of them would give 1,750 MB/s.
MinIO takes 15.5 s/GB without TLS, and stores two copies' worth instead of three. Three fifths of the follower's bytes also pass through its site's cache, which on one machine saves nothing.

The depots' profile during such a delivery, by call stack, on five cores with AVX-512:

| Part | % | What would remove it |
|---|---|---|
| Writes to tmpfs, of three replicas and the cache | 22 | Huge pages on tmpfs, a host setting |
| AES-GCM | 17 | VAES in Go, or kernel TLS, which neither test machine has |
| Socket calls | 17 | Another machine at the other end |
| Reads of what is relayed or served | 8 | [Tried](depot-data-path.md#fills-and-pulls), with no gain |
| BLAKE3 | 6 | The library already batches its parent nodes |
| Copies and framing in and under `crypto/tls` | 7 | A record layer of our own |
| The runtime's monitor and scheduler | 7 | [Tried](depot-data-path.md#the-whole-system-kernel-included), with no gain |
| The rest: `mincore` 1.2, and nothing else above 0.7 | 16 | |

The first six rows are paid for each byte, and are 77%. If the clients' share is the same, and all else were free, 32 fully busy vCPUs would deliver 2,270 MB/s. At the 80% that
they reach, it would be 1,820. So H2 needs a cheaper cipher or fewer hops, and no local change was left that could gain more than about 1%.
