# Catalog speed and tail latency

All figures are from one 32-core virtual machine that ran other work, at the load average given. Compare only within a table.

## Applying commands

Every manager applies every command on one goroutine, so that rate bounds the cluster. In the first profile, 9.1 s of 19.1 s spent
applying small files went to four Pebble lookups per file, all for keys that did not exist.

`go test ./internal/manager/catalog -run '^$' -bench Apply -benchtime 300x`, the three versions at the same time, three runs, load 36:

| Version | Small files/s | Extents/s |
|---|---|---|
| Point lookups with Bloom filters | 30,861; 33,225; 29,597 | 82,748; 81,301; 74,170 |
| One scan of the batch's key range answers the misses (`prefetch.go`) | 53,791; 55,635; 51,845 | 102,315; 107,693; 89,809 |
| The same, and the batch sorted before it enters the memtable | 54,165; 55,932; 53,894 | 99,063; 108,171; 91,992 |

Memtable insertion was 31% of applying extents, and Pebble inserts faster in key order, so sorting looked like the next gain. It
gained nothing measurable and was dropped.

## Reads behind bulk uploads

A linearizable read waits until every earlier command is applied, and nothing limited how many large ones entered the log. Thirty
`put --extent-size 64` commands of 30,000 extents each ran against five managers while another client repeated `stat`. Alternating
runs, load 105 to 161:

| Version | Slowest `stat`, s | All puts, s |
|---|---|---|
| No limit | 8.19; 13.25; 7.37 | 30.2; 34.9; 20.0 |
| 2 MiB of large commands in flight per manager | 2.46; 3.32; 1.57 | 21.6; 23.4; 15.7 |

The limit was expected to cost throughput, and did not. It equals what one client keeps in flight. Other values were not tried.

## Leader failure under load

`bench/wan -rtt 80ms -mbit 1000` with `bench/catalog -wan failover`: 100 users, three kills and three pauses a run, load 46 to 84.
No request failed in any run. The two fixes were measured together, but each has its own row.

| Figure | Before (two runs) | After (one run) | Cause |
|---|---|---|---|
| Most bytes sent by one site | 563 MB; 578 MB | 36 MB | A resumed manager answers one queued heartbeat per read, and Raft answers each with a probe of up to 1 MiB. Now one per tick |
| Slowest put | 5.6 s; 2.9 s | 2.5 s | Probably the same: in the second run, followers lost their leader during that burst |
| Slowest read | 2.7 s; 2.7 s | 1.9 s | A read of a new file waited 1 s for lease times from the dead manager. Readers no longer ask for them |

The first was noticed only because the emulated network prints each site's byte count.

## Followers that fell behind

In the fault run, managers that had not restarted fell thousands of entries behind after about 30,000, and were demoted. The first guess was
the trimming of the log. Replaying one run's 19,485 entries into an empty catalog showed the cause: 84% of the time went to scans of the upload
table, which stepped over the tombstone of every closed upload. A restart had hidden it by flushing them. The table is now also kept in memory.

| Entries | Before | After |
|---|---|---|
| 1 to 2,000 | 0.34 s | 0.23 s |
| 12,001 to 14,000 | 11.9 s | 0.31 s |

One replay each, on a loaded machine.
