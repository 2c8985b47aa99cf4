# A catalog of 30 million files

**Problem.** At 10 million files, saving fell from 8,500 to 5,700 files/s, purging a file took longer the more were purged, and a manager's fixed memory limit made
its garbage collector take a quarter of its CPU (M4, M7).

## Measuring

Uploading 30 million files takes half an hour and 12 GB of depots' memory. `bench/catalog -seed-files` applies the uploads' commands to a stopped manager (815 s), with
replicas on 100 stub depots that store nothing. The measured files then go through real clients and depots. The seeded files are not audited, and not read.

Three mistakes in that benchmark looked like faults of the managers:

| Symptom | Cause |
|---|---|
| A third of the leader's CPU in `scanAffected` | The stub depots started late, at new addresses. The scan ran to its end although they were back after 3 s |
| 1.7 s for a small request during a restart | The bulk upload was the same user's, and a lone user gets a longer backlog |
| 2 s for a `put` during a restart | Three managers and k = 3: an upload needs all of them |

## Each change

Rows marked * are from four shared cores with three managers, one run each, at a load of 100 to 400. The others are from 32 idle cores with five managers.

| Change | Figure | Before | After |
|---|---|---|---|
| No sweeps caused by uploads | | | Measured with [renewal](lease-evidence.md). All figures below include it |
| A table's last lookup is kept, and lookups in key order use one iterator with `SeekGEWithLimit` * | Applying a purged file | 70 µs | 55 µs |
| The same * | `BenchmarkApplyRepair`, replicas/s | 20,600 | 26,000 |
| `SeekPrefixGE` instead, since a limit disables Pebble's shortcut for nearby keys * | Applying a purged file | 55 µs | 41 µs |
| Blocks of 16 KiB, not 4, and MinLZ, not Snappy * | Verifying 3 million files on one core, two runs | 4.3; 3.9 s | 2.2; 2.4 s. With 8 KiB: 3.6; 2.8 s |
| The same * | A random lookup of an extent and its content | 21; 26 µs | 19; 22 µs |
| The same * | Tables; CPU to seed 3 million files | 854 MB; 234 s | 788 MB; 214 s |
| All of the above, and the memory limit | Files/s into an empty catalog, median of three | 19,850 | 20,040: no gain |
| The next command is decoded while one is applied | The same, but from 1 million files and not in alternation | 20,040 | 23,470. Decoding had been 15% of the apply thread |

Tried on the seeding of 3 million files, with blocks of 16 KiB and Snappy (235 CPU s), and dropped: table files of 8 MiB took 251 s. Eight files in level 0 before a compaction
took 211 s, but add to every lookup, and the apply thread is the limit.

## Result

`bench/catalog -seed-files N -count 500000 ingest`, alternating, three runs each:

| Seeded files | Files/s | Apply, µs per file | A manager's CPU, µs per file | Peak memory, MiB |
|---|---|---|---|---|
| 1 million | 21,278; 23,546; 23,470 | 39 to 43 | 90 to 101 | 1,065 to 1,091 |
| 30 million | 20,420; 21,948; 20,483 | 42 to 45 | 122 to 138 | 1,356 to 1,373 |

Each run lasts 25 s, so a compaction debt that builds up over hours would not show. Seeding, which compacts in the same way, averaged 37,000 files/s up to 30 million.

Purging, until the last allocation is freed, one run each: 14,500 files/s for 100,000 of 3 million, and 22,000 for 500,000 of 30 million. On the four shared cores, 800,000 of
1 million went at 21,300. The stub depots free at no cost.

**What limits it.** The apply thread is busy 90% of the time. Its profile is flat: the prefetch's sort, map and seeks 16%, allocation 16%, the memtable 13%, encoding records 6%, the
batch's index 6%. Inserting into the memtable beside the next command, and deriving manage keys while decoding, would together gain a sixth at most.

## Memory

The limit of 1,088 MiB served to bound the garbage, since most of the heap is the block cache. It also overrode a lower limit of the control group. Now the garbage is bounded directly,
to 384 MiB or a quarter of the live heap, and the limit is 5/8 of the host's memory. With an empty catalog the peak is unchanged (560 to 577 MiB; before, 557 to 597).

## 200 million allocations

`bench/catalog -managers 3 -seed-files 2025000 -seed-extents 33 -max-lease 10m -count 3 election`, and a tenth of that, one run each on four shared cores. The leader is killed three times, for 150 s each.
The stub depots time the renewals of a 256th of the keys.

| Allocations | Renewals/s | Least lease | Peak memory, MiB | Tables | All three start together |
|---|---|---|---|---|---|
| 20 million | 94,900 | 0.61 L | 1,025 | 1.2 GB | 9 s |
| 200 million | 1,190,000 | 0.61 L | 1,142 | 12.1 GB | 77 s |

The peak is that of the processes that ran at the end. The limit of 64 MiB on extents stays, since memory does not grow with the allocations. There were 100 depots, and none was stalled.
