# Compression on the wire

## Problem

Once a link is full, only fewer bytes deliver a run sooner. Real AMReX output shrinks 1.2 to 3.4 times under zstd level 1, and
crossed every link raw. Compression must cost random data nothing, and released depots must keep working anywhere in a chain.

## Wire or disk

There was time for one design, so only compression on the wire was built, and the two were not compared by measurement. It changes
no stored format. Storing the frames would also save borrowed disk and disk bandwidth by the ratios below, and a depot would
compress once instead of for every reader, which matters for a busy file on a depot with few cores. It needs a new allocation
format with an index of frames, and capacity and quotas that count stored bytes which are unknown at admission.

## The codec

Ratios with zstd level 1 on up to 30 MB of each AMReX data set of olivecha/amrex-kitchen, with frames of 64 KiB (256 KiB):

| Data | Plain | Transposed, one zstd frame | Transposed, one zstd frame per plane | The better of plain and per plane |
|---|---|---|---|---|
| `example_chk_3d` | 1.20 (1.21) | 1.31 (1.33) | 1.36 (1.33) | 1.36 (1.33) |
| `example_plt_2d` | 1.36 (1.37) | 1.50 (1.52) | 1.51 (1.51) | 1.53 (1.53) |
| `example_plt_3d` | 2.81 (3.16) | 3.19 (3.51) | 3.24 (3.25) | 3.33 (3.45) |
| `plt_eb_3d` | 28.9 (52.9) | 20.7 (39.6) | 20.5 (39.4) | 28.9 (52.9) |

Transposing gains 11 to 15%, but loses on data with long runs, so a stream tries both on every 17th frame. A zstd frame per plane
recovers most of what short frames lose, and frames of one block let a reader verify each block on arrival. In this experiment, with a
bytewise transposition on a loaded machine, one core did 100 to 180 MB/s. The final code transposes in registers, and on a synthetic
smooth field encodes 600 MB/s and decodes 1,000.

Sampling 256 pairs of words takes 0.9 µs a frame, so random data never reaches zstd. Copying it into raw frames would still cost 7 µs
to send and 9 to receive each 256 KiB. A body therefore stays plain unless its first bytes look compressible or something shrank lately.

## Negotiation

A released depot requires `Content-Length`, which a compressing sender does not know. Options, of which only the last was built:

- Send encoded and fall back: every hop would have to keep the body for replay.
- ALPN: no round trip, but Go's HTTP server does not serve HTTP/1.1 under another protocol name without a nested server.
- Learn only from responses: the first wave of a put, dozens of streams, would go uncompressed.
- Learn from responses, and send `OPTIONS` if the depot is unknown and the body is large and looks compressible. Random data never pays;
  compressible data pays one round trip per process and depot.

With the released binary at each of the 8 combinations of three hops, stores, loads and copies were correct, and exactly the links between
two new programs were compressed (0.33 of the bytes).

## When to skip

Sites were the first idea for "local", but a copy's chain has no sites, and several sites can share a machine. Each connection now decides from TCP's
minimum round trip. This also lets the first depot compress for a writer at its own site. A path through a local TCP proxy looks local.

Time blocked in writes was rejected as the sign of a slow link: socket buffers hide it for megabytes, and a busy receiver looks the same.
An on/off switch on CPU load would alternate between the link's rate and the compressor's, so the share of compressed frames is adjusted instead.
A depot whose CPU is saturated by decoding stores has no way to tell the sender.

Wrong guess: that a hop's first write is a usable sample. Under load it was sometimes only the item's header, and the body stayed plain. A stream now waits for 4 KiB.

## Measurements

Commit f0d7054 against its parent, alternately. `bench/links real-data` at 100 Mbit/s, in seconds, as minimum / median / maximum of three.
The machine's load average was between 30 and 450 on 32 cores, so the maxima and some medians measure the machine. The openPMD data was not used for tuning.

| Data | put before | put after | get before | get after |
|---|---|---|---|---|
| `example_plt_2d` | 44 / 47 / 52 | 31 / 37 / 63 | 44 / 46 / 64 | 30 / 31 / 43 |
| `example_plt_3d` | 94 / 96 / 118 | 31 / 33 / 70 | 92 / 92 / 124 | 31 / 31 / 32 |
| openPMD `example-3d` | 44 / 47 / 76 | 24 / 28 / 75 | 42 / 44 / 47 | 25 / 26 / 34 |
| Random | 29 / 32 / 52 | 29 / 58 / 61 | 28 / 30 / 31 | 27 / 28 / 39 |

The random puts were inconclusive, so they were repeated on a separate machine, with the case of a client short of CPU. Every run, in seconds:

| Case | put before | put after | get before | get after |
|---|---|---|---|---|
| 100 MiB random, 100 Mbit/s | 12.8, 11.8, 10.6 | 10.5, 12.1 | 11.0, 10.7, 10.6 | 12.6, 10.8 |
| 2 GiB random, 4 Gbit/s, 20 ms, client on 2 cores | 13.4, 5.9, 5.9 | 5.5, 5.5 | 7.8, 5.2, 4.8 | 4.8, 5.0 |
| The client's user CPU time in these | 4.7, 5.8, 5.5 | 5.4, 5.6 | 2.7, 2.6, 2.6 | 2.4, 2.6 |
| 2 GiB of noisy floats, the same client | 5.2, 15.0, 5.8 | 14.3, 6.1 | 7.9, 4.7, 7.1 | 4.6, 4.6 |

A third run of the new commit exceeded the 45 s allowed for all three cases and left no output; the parent's runs took 34 to 44 s, and both
commits had puts of 14 s. Its cause is unknown, and eight further puts and gets of mixed data showed no stall. This noise cannot resolve a
difference of 2%. The client short of CPU spent about 30% more CPU time on floats, and may lose a few percent on `put`.

Nine more transfers of 60 MiB of random data at 100 Mbit/s showed no loss. As minimum / median / maximum, `put` took 7.1 / 7.6 / 8.1 s before and
6.9 / 7.4 / 8.5 s after, and `get` 6.9 / 7.2 / 7.5 s before and 6.8 / 7.1 / 7.9 s after.
