# Block hash, block size and key hash

**Problem.** Every saved byte is hashed four times (client and three depots) and once more per reader. The CPU budget
for a put is 8 s/GB in all. The block is also the least that a range read can fetch.

**Measured** on one core of an AMD EPYC with AVX-512 and SHA-NI, one buffer in cache, median of three 200 ms runs, in GB/s:

| Block | SHA-256 | BLAKE3 (zeebo 0.2.4) | BLAKE3 (lukechampine 1.5.2) |
|---|---|---|---|
| 16 KiB | 1.29 | 1.98 | 5.18 |
| 64 KiB | 1.29 | 2.91 | 5.08 |
| 256 KiB | 1.49 | 2.87 | 6.04, 2 allocations a call |
| 1 MiB | 1.51 | 2.82 | 6.22, 2 allocations a call |

**Hash: lukechampine BLAKE3.** Four passes cost 0.79 s/GB, against 1.37 for zeebo and 3.1 for SHA-256. CRC32C and XXH3
were not candidates: depots are not trusted, so the hash must resist a chosen collision.

**Block: 64 KiB.** 256 KiB blocks would save 0.12 s/GB of a put (1.6% of the budget), and make a 4 KiB read from an HDF5
file fetch four times as much. 16 KiB blocks hash no slower, but the hash list of a 64 MiB extent, which a reader
fetches once, would grow from 32 KiB to 128 KiB. A cold small read costs block plus list: 144 KiB, 96 KiB and 264 KiB
for 16, 64 and 256 KiB blocks.

**Keys: SHA-256.** On 16 bytes it takes 115 ns against 160 ns for BLAKE3. A depot hashes three times per renewed key,
so a million renewals cost 0.35 s. `sha256sum` can also derive the chain for someone who drives a depot with curl.
