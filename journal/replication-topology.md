# How an upload's bytes reach k sites

The writer's uplink is the scarce link. Three designs were built on the same scheduler.

Setup: a 1 GiB mixed run, six sites, 80 ms, 0.1% loss, 500 Mbit/s per site, which carries 1 GiB in
17.2 s. `go run ./bench/wan -loss 0.001 go run ./bench/deliver -wan -size 1GiB`. Eight such
benchmarks ran side by side on 32 otherwise idle cores, three times.

| Design | Change from the code at 129e746 | put, s |
|---|---|---|
| Chain, forwarding while bytes arrive | none | 25.2, 22.3, 22.4 |
| Client sends to each depot | `fansOut` always true in `dispatch.go` | 47.0, 37.8, 51.3 |
| Store one replica, then copy it twice | chains cut to one depot; `chooseRoute` copies whenever it has a source | 43.7, 37.4, 35.2 |

Fan-out crosses the uplink twice (one replica is at the writer's site), so it cannot beat 34.4 s.
Store-then-copy crosses it once, and I expected it to be close to the chain. It was not. I did not
tune it: each extent takes three requests in turn, and they share one stream limit whose model
assumes that all requests are alike. The two variants were one-line patches and were not committed.

## Fan-out wins for one small file

A cold chain pays its TCP and TLS handshakes hop by hop. `put` of 1,000 bytes from a new process at
80 ms, seven runs each, alternating: chain 1.46 s (1.13 to 1.49), fan-out 1.06 s (1.03 to 1.23). So a
transfer of up to 16 KiB fans out when no other is running. What remains is four manager requests
in turn (stat, open, save, close). Overlapping stat with open, and folding close into save, are
untried.

## Fan-out for short streams

An S3 client sends its next object only when the last is saved, so it waits for round trips on warm connections too. Shared sessions
therefore fan out within a budget, which the client's requests divide. Seconds for the puts of `bench/deliver -wan -gateway` at 80 ms,
median (range) of three runs, side by side on 16 loaded cores:

| Link, Mbit/s | Files | Workers | Chains (two series) | Budget of 512 KiB | **256 KiB** |
|---|---|---|---|---|---|
| 500 | 100 x 64 KiB | 4 | 10.7, 10.9 (10.3-11.5) | 8.0 (7.7-9.1) | 8.1 (7.9-9.7) |
| 500 | 600 x 4 KiB | 32 | 9.1, 9.4 (8.2-11.2) | 7.0 (6.7-8.5) | 8.8 (7.6-9.0) |
| 20 | 200 x 64 KiB | 10 | 13.5, 15.0 (11.6-17.2) | 16.2 (14.6-16.4) | 15.1 (12.1-16.3) |

The larger budget ran beside the first series, and cost the slow link 20%. On loopback the gain is about 2%.

## Extent size

I expected large extents to win, since each extent costs round trips and an fsync. Neither
comparison separates them. Each round put one file with every size.

| Extent size | 1 GiB over six machines at 500 Mbit/s and 80 ms, s | 4 GiB on one machine and one disk, s |
|---|---|---|
| 1 MiB | 20.5, 19.6, 20.5 | |
| 4 MiB | 19.9, 21.0, 20.7 | 8.0, 8.1, 7.8 |
| 16 MiB | 19.6, 20.7, 21.3 | 12.1, 8.2, 8.3 |
| 64 MiB | 22.6, 20.3, 21.1 | 7.7, 5.9, 8.5 |

The stream limit hides the round trips. Large extents do save client CPU (6.7 s against 8.8 s for
4 GiB). Small ones let followers start sooner and lose less in a crash, so the size is 4 MiB until a
file has about 1,000 extents, and then grows to keep the catalog small.

Too few streams are not why a put reaches only three quarters of the disk's rate: at least 48
streams instead of 8 made it slower (12.6, 10.6 and 8.5 s).

## Tiny files and extents

A profile of 450,000 extents of 64 bytes showed 43% of the client's CPU in opening, reading and
checking the source once per extent. Adjacent extents now share a buffered read, and a directory's
entries are read in parallel. Clients of `baseline` and d7aea98 against one cluster, three runs:

| Work | Before | After |
|---|---|---|
| 450,000 extents | 8.3, 6.7, 6.7 s; 9.5 CPU s | 8.1, 6.9, 6.9 s; 5.1 CPU s |
| 200,000 files of 64 bytes | 9.2, 7.5, 6.9 s; 21.8 CPU s | 8.0, 6.6, 6.3 s; 19.6 CPU s |

Halving the client's CPU did not shorten the first, so its limit is not the client's CPU.
