# Suspected bugs, and attempts to reproduce them

Earlier entries left these items open. A model tried them on real processes, on one machine with 32 cores at a load average of 80 to 150.
Each trial ran once unless it gives a count, so "not reproduced" is weak evidence against a race.

## Losses

| Suspicion | Trial | Result |
|---|---|---|
| More trash is purged than an upload needs | Three depots of 200 MiB with eight items of 20 MiB; a `put` of 70 MiB at 5 MB/s | Reproduced, and [fixed](bugs/bytes-in-flight-purge-extra-trash.md) |
| After a catalog restore, a copy is freed just before it is listed | Read `reclaim.go`; not run | The same mechanism as [another bug](bugs/reclaim-frees-copy-before-it-is-listed.md), whose fix spares running copies whoever extends them |
| A disk that is mounted late hides a depot's replicas | Mounted a tmpfs over a running depot with 20 pinned replicas, and saved 40 more files. After 40 s, restarted it and killed two other sites | No loss. Its replicas had stopped counting and were replaced |

## Wrong answers

| Suspicion | Trial | Result |
|---|---|---|
| A repeated `put` misses a write to a page that stays dirty | Wrote to a mapping for 200 s on ext4 and tmpfs, then `put`, wrote and `put`. A unit test took away the lease and aged the file | Right for the file's owner. Reproduced in the unit test, and [fixed](bugs/long-dirty-mapped-page-hides-a-write.md) |
| The mount resolves a path through a replaced directory | Paused the mount 20 times under constant lookups, and replaced the directory by a symlink meanwhile | Not reproduced in 400 reads. By the code, a stall between the hold and its reply still allows it for 50 ms |
| A follower ends early with exit 0 | `--linger 3s` beside six uploads 1 s apart, 8 times | Not reproduced |
| A copy of a depot takes over after a manager restarts | Not run again | [Already fixed](bugs/depot-copy-takes-over-after-manager-restart.md) |
| A download in place leaves a broken file | SIGKILL during the copy over another user's file in a sticky directory | Reproduced, and open. The file began with `INCOMPLETE`, and the next `get` repaired it. No system call overwrites atomically, and [refusing fails where `cp` works](download-destinations.md) |
| Damage to stored command results goes unnoticed | Read `results.go` and `integrity.go`; not run | Pebble's checksums cover changed bytes. A lost row makes one manager apply a retry again, which the digests show if other rows change |
| `lapsed_leases` counts replicas that were renewed | Rolled a depot back by 22 s with L = 18 s, while all managers restarted | Reproduced, and open: 10 lapses, with every extent at k. It [cannot be told from a real lapse](lease-evidence.md#what-counts-as-a-lapse) unless managers store their renewals |
| Totals differ between managers that migrated from format 1 at different revisions | Upgraded five managers of the first release, with one and with two behind by thousands of directories | Not reproduced. Those copies were rebuilt from the majority's, and `du` gave the same totals with each manager configured alone |

## Leaks

| Suspicion | Trial | Result |
|---|---|---|
| A private directory returns as 1777 once its tombstone is evicted | The catalog's test with a limit of four tombstones | Confirmed, and [open](bugs/private-directory-is-recreated-public-after-eviction.md). It takes one to two million later tombstones of the same owner. A bounded table cannot tell such a path from a new one, whose parents must be shared |
| Orphans outlast a depot's restart | Paused a `put`, aborted it, restarted the depots after their search, and resumed it | Not reproduced: exit 6, and less than 1 MiB left. The fence is still only in memory |
| A killed subscriber leaves hidden files | Killed it during a prefetch, removed the output, and restarted it | Not reproduced. A power cut was not tried |
| Expired allocations return | Stopped the managers, and killed the depots across the end of their leases | Not reproduced. A reboot or power cut was not tried |

## Hangs

| Suspicion | Trial | Result |
|---|---|---|
| No leader under a bulk load | Six concurrent uploads of 50,000 files each, with L = 9 s | Not reproduced: all ended in 28 s. 50 million allocations were not tried |
| A `put` times out in a manager's queue | The same | Not reproduced. Millions of files were not tried |
| No leader after a partition that ends just after `node revoke` | Cut off two to four of five managers, with and without `manager recover`, and removed and revoked one to four of them: 8 variants | Not reproduced: each had a leader 20 s later |
| No majority of digests after an upgrade from format 1 | Killed three managers of the first release under load, and replayed each copy to the same index | Copies that migrate at different indexes have equal entries, files and uploads. Only the tables with directory IDs differ. If all three do, the catalog then stops until `manager recover --force`, as the upgrade steps say |
| `import` never ends | `--timeout 10s` with extents only on two wiped depots, 5 times | Not reproduced: exit 5 in 11 to 14 s |
| A watch never frees scratch for openPMD's layout | Not run | Unchanged: nothing in that layout shows that an output is finished, so it needs `--by-age` |
| Trims and augments time out behind a slow disk | One site cut off, another's syncs delayed by 5 s, and 36 of each with `--timeout 20s` | Not reproduced. The slowest took 20.2 s |
| Readers collapse on loaded cores and links | Eight readers of 20 MiB at one site with a depot, at 100 Mbit/s and 80 ms | Not reproduced at a load average of 88: 3.1 s. The report had 130 to 450 |
| A manager stays behind after a partition | Cut one off for 35 s, during 1,659 log entries | Not reproduced: it had caught up 10 s later |
| A benchmark stalled once, and another failed to start | Not run | No messages were kept, and one needs 12 machines |
| A killed process waits for its lookup in the mount | Paused the managers, and killed a `stat` | Reproduced, and [fixed](bugs/killed-process-waits-for-mount-lookup.md) |

## Other promises

| Suspicion | Trial | Result |
|---|---|---|
| Repair waits if no voter reaches every site | Cut each of three voters off from a different site, and killed the site with the other replica of those sites' extents | Not reproduced: all 15 were at k within 20 s. A repair whose only possible target is such a site was not tried |
| Leases expire under overload | The bulk load above, with 900,000 allocations | Not reproduced: no lapse. Five million with L = 3 s were not tried |
| Repair evicts more added replicas than it needs | Killed two of six sites, so that exactly 20 had to go | Not reproduced: 20 went |
| One user starves others at the managers | Eight uploads of 30,000 files each, beside another user's `ls` and `put` from another site | Not reproduced: 64 commands succeeded, the slowest in 2 s |
| `trash restore` is refused just after a restart | Restarted the managers, the depots, or both, 5 times each | Reproduced with the managers alone, and [fixed](bugs/trash-restore-is-refused-after-manager-restart.md). `augment`, `trim`, `import`, `mv`, `put`, `drain` and `verify` succeeded |
| A store fails on a stale connection | Restarted a depot six times during one `put -`, with only k depots | Not reproduced |

## Later trials

| Suspicion | Trial | Result |
|---|---|---|
| A hung read of a depot's journal blocks renewals | Blocked that read in a store | Not a bug of its own. A refresh extends the leases in memory before it waits for the journal, as it does if a write hangs (`TestLeasesAreExtendedWhileAReadOfTheJournalIsBlocked`) |
| A proposal that outlives its leader lists a reclaimed copy | Read `reclaim.go` and `consensus`; not run | Still possible: a paused leader must resume within T, after its successor has reclaimed a copy that renewal had extended. A sweep finds it absent, and no removal counts it unread. The catalog does not see terms, and a wait of T after each election would delay the repairs that need that space |
