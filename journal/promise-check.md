# Independent promise check

The checker is a model that wrote none of the code under test. It listed the promises, drove the real binary through the
command line with Python scripts of its own (not in this repository), and compared the record with each promise.

The first check saw no wrong bytes, stale version or lost file within the promises, but three kinds of false success. The
[second](#second-check) added every front end. The [third](#third-check) added administration and the documents' caveats.
Its [repeat](#repeat-of-the-third-check) found two more faults. The [fourth](#fourth-check) added directories through the mount, full disks and
mixed releases; the final code passed it.

## Promises and method

| Promise | Check |
|---|---|
| Saved means k verified sites with T left | `stat` after every `put`; `verify` after transfers that lost two sites, and after a client paused for longer than L |
| A download is exact, or names the missing extents | Every byte compared; with k or more sites down, `missing_extents` compared with the set computed from `stat` |
| Fewer than k failed sites per W lose nothing | `verify` one W after each fault, and a download of every file at the end |
| Changes are linearizable; trim keeps k | A model of each path's possible contents and least version; 12 racing `--if-version` puts; trim with 3 of 5 replicas corrupt, or 2 of 4 paused |
| Uploads are refused, not under-replicated | Full pools, 12 uploads racing for room for 6, quotas, too few depot or manager sites; no file may be visible |
| Trees, reruns, resumption | Names with control or non-UTF-8 bytes, 255-byte names, 60 levels, symlink loops, times before 1970; killed `put` and `get`; damaged partial files; edits that keep size and mtime |
| Flags, JSON fields, exit codes | The file commands on missing paths, with wrong usage, and without a quorum |
| Clear errors | Unreadable sources, full destinations, malformed files, 37 variants of a topology file, five kinds of damage to each role's data directory |
| Ownership, quotas, revocation | 15 forbidden commands by another user; quota through a file, a tree, a stream and `import` |
| Deployment | The guide, on separate machines |

The gateway, mount, dashboard, packages, `manager recover` and `catalog restore` were not driven independently.

The load runs failed k - 1 whole sites per repair window for two minutes: kill, pause, wipe, roll back or corrupt. The shapes
were 3 sites with k = 2; 6 sites with L = 6 s; 6 sites with L = 72 h; 9 sites with k = 4; and 7 sites with depots of 2 to 200 MB
and leases of 8 s to 1 h. They ran 18,056 commands before the fixes, and 12,801 after all but 5, 7 and 13. The only failed commands
were 54 `augment`s to three sites while two were up. In 10 cases `stat` showed too few verified replicas just after a success.
Nine coincide with a kill or rollback of those sites, and one is finding 6.

Other runs lost 8 of 11 sites two at a time, voters first; repaired a pool that was filled until it refused uploads; ran one
manager alone for more than two leases; restarted the whole cluster; and used leases of 2 s and of 100 years.

## Findings

| # | Finding | Fix |
|---|---|---|
| 1 | **False success.** A repeated `put` skipped a file whose replicas were all corrupt or deleted on disk, because depots answered from their index | It has the first 8 GiB that it skips re-read; [later](put-rerun.md), also any other replica not verified within W/2 |
| 2 | **False success.** After SIGINT or SIGTERM of a `put`, `get --follow` exited 0 with 7 of 100 files. Likewise after a failed `put` or `put -` | An incomplete upload stays interrupted |
| 3 | **False success.** `put /proc/version` saved an empty file | Bytes past the reported size are an error |
| 4 | A killed `put -` failed every follower of its tree, even after a successful repeat | A completed upload supersedes it |
| 5 | `cat --timeout 4s` took 86 s to fail on 30,000 extents with paused depots | 10 s, against 7 s for `get`. A first fix left 50 s |
| 6 | For up to 9 s after a partition healed, `put` succeeded while `stat` called a replica unreachable: the heartbeat was stuck in its old connection | A fresh lease proves reachability |
| 7 | With that fixed, the old connection's close still took the depot offline for up to 0.8 s | The close of a late heartbeat is ignored. Covered by a unit test; not repeated on separate machines |
| 8 | After a power cut, a manager swept from an old catalog copy and reported 19,127 false lapses in its log and metric | It reports only replicas that a linearizable read still lists |
| 9 | With one of three managers just killed, `put` exited 7 and left the file visible | Exit 4, and no file |
| 10 | On a lost file, `trim` exited 0 and `augment` timed out with exit 1 | Both exit 5 |
| 11 | "Catalog unavailable" named the refused connection of a retired manager | A manager's own reason takes precedence |
| 12 | A manager with a damaged data directory exited with only a storage error | The message names the remedy |
| 13 | An interrupted upload's space could not be freed | `rm -r` drops it |
| 14 | Depots of 10 kB admitted a 20 kB file and then refused its only extent | Extents shrink to 1 KiB |
| 15 | `drain` accepted neither a depot's address nor its node name, and did not say what it accepts | It accepts the address, and says so |

### Not fixed at the time

| Limit | Now |
|---|---|
| A 280 MB `put` on three 300 MB depots could not resume at once after SIGKILL (exit 4) | [Fixed later](orphans.md) |
| A `get` that overlapped an `mv` of its tree exited 0 with 9,785 of 20,000 files | Fixed later: every tree walk exits 6 if a batch of a move commits during it. Still, no command sees a snapshot of a tree |
| With one site cut off and another's disk at 10 operations a second, 4 of 231 trims timed out after 20 s. The files stayed at k or more | The likely causes were [fixed later](reconciler.md#trims-behind-a-slow-disk) |
| After a majority of voters restarts, the catalog waits for every voter or for `manager recover` | Remains: the restart rule requires it |
| The setuid, setgid and sticky bits are not restored | Remains, and is documented |

## Review of the fault run

| Weakness | Now |
|---|---|
| A damaging fault at any depot excused any number of missing sites for a whole W | Each missing site needs a damaged site of its own |
| A depot that was damaged once excused every later replica of an older file | Only replicas that can have existed during the fault |
| A corrupt replica on an undamaged depot passed | A violation |
| The final downloads could fail, within the 10% allowed for all requests | Each must succeed |
| A depot that did not answer within 500 ms counted toward "saved" | It is asked again for 30 s, and excused only while a fault stops its process |
| Any conflict counted as served | It needs an overlapping change |
| A `put` could repeat a version | The version must grow |

Two allowances remain. A partition longer than L excuses
lapses even at a site with a manager; the 215 s partition below covers that case. A successful `augment` is checked against the policy
and not against the replica count, which the checker's load and `TestAugmentTrimAndDrain` check.

## Separate machines

Seven 2-core virtual machines were one site each, with two 4-core clients; L = 3 min, T = 1 min, W = 2 min. A power cut dropped
unsynced writes under the node and data directories, but did not reboot the kernel, so a depot's path for a new boot ID did not run.

| Run | Result |
|---|---|
| The deployment guide: `init`, five managers, seven depots, two users | Worked as written, apart from finding 15 |
| `/usr/share` and a 1 GiB file (43,023 files), with `get --follow` | Saved in 23 s, delivered in 47 s. Contents, types, link targets and times were equal, and contents again after all the faults |
| Under load: stop and revoke one depot, drain another, replace the first manager | No command failed. The drain took 5 s |
| 330 s of load with five power cuts of all servers and one of the leader, four partitions (two one-way), and clocks stepped by 100 h each way across a power cut | `test/fault -config` passed on both clients. The checker's load had 3,327 acknowledged uploads and lost none. Findings 6, 8 and 11 |
| A site with a manager cut off for 215 s; the leader's disk at 10 operations a second for 195 s | The site still held 38,808 allocations. No `put` or `get` failed |
| A power cut of all servers, then 196 s with two voters down and no quorum, then two one-way partitions | Nothing was lost. Finding 7 |

At the end, `verify` found all 98,771 extents of 50,103 files at k, and `status` counted no lapsed lease.

## Public failure reports and their tests

Two themes had no test; those marked * were added.

| Theme | Tests |
|---|---|
| Racing augment and trim delete the last copy | `TestRacingLeadersAndPolicyChangesKeepKCopies`, `TestRacingAugmentsAndTrimsSurviveManagerRestarts` |
| Two leaders delete different halves | `TestTwoRemovalsOfOppositeHalvesLeaveOneHalf` |
| A late delete hits a new copy | `TestDelayedFreeSparesANewCopyOnTheSameDepot` |
| A target's errors are charged to the sources | `TestFailingTargetsCostNoSource`, `TestTargetFailureIsNeverChargedToSource` |
| Two copies at one site count twice | `TestTwoReplicasAtOneSiteAreCopiedBeforeTheyAreTrimmed` |
| A commit's reply is lost | `TestLostCommitReplyLeavesAWholeFile`, `TestRetriedCommitTakesEffectOnce` |
| A partial scan passes as complete | `TestPartialSweepExtendsNoReportedLease`, `TestDamagedSnapshotChangesNothing` |
| Metadata is restored and disks are not | `TestRestoreFindsMovedReplicasAndHoldsUnlistedAllocations` |
| A stalled leader expires leases | `TestLeaderPausedBeyondALeaseCausesNoLapseOrDelete`*, `TestLeaderWithStalledDiskResigns` |
| Stalled depots starve renewal | `TestStalledDepotsDelayNoOther` |
| Leases fall due together | `TestSimultaneousLeasesSpreadOut` |
| A clock is far ahead | `TestLeaseTimeAcrossRestart`, and the fault run's clock steps |
| A lease overflows or resets at restart | `TestExtremeLeasesAreCappedAndKeptAcrossRestart` |
| Repair exhausts a full pool | `TestRepairInAFullPoolIsBoundedAndEndsWhenTheSiteReturns` |
| A returning node is not counted again | `TestShortOutageCausesNoCopy` |
| A broken copy becomes a source | `TestInterruptedCopyIsNotListed`, `TestCorruptReplicaIsNeverCopied`, `TestTrimRereadsTheSurvivors` |
| One slow depot blocks clients | `TestSlowDepotIsReplaced`, `TestDepotThatFailsMidTransferIsReplaced` |
| A full disk cannot free | `TestFullDiskStillReadsRefreshesRestartsAndFrees` |
| Cost per extent grows with the file | `TestCostOfOneExtentDoesNotGrowWithTheFile`* |
| A source changes during upload | `TestSourceThatChangesDuringPutIsNotSaved`, `TestInterruptedPutResumesOnlyMatchingExtents` |
| A download mixes two versions | `TestResumeNeverMixesContents` |
| Empty and boundary sizes | `testPutBoundarySizes`, `testSizes` |
| S3 checksum trailers are stored as content | `testChecksums`, `testAWSCLI` |
| Multipart ETags disagree | `testMultipart`, `testRclone` |
| Listing skips or repeats keys | `TestListMatchesASortedList`, `testListing` |

## Linearizability with 100 clients

The first three runs of `test/fault -clients 100 -dead-depots 2` were stopped without a verdict: each check had run for about 40 s
and used 2.3 to 2.6 GB. The checker now first removes conflicted puts, and reads that contain an equal read. Neither can change the
verdict, and a differential test compares both searches. The same seeds, run again, then passed in under a minute and a half each.

## Second check

Another model, which wrote none of the code apart from the fix of finding 16, checked commit `2d32a9b`. It saw no wrong byte, stale
read, lost file or visible refused write. The check was not entirely clean: findings 17, 18 and 20 remain in the code, and are documented.

One program shared 24 unevenly busy paths, and write-once files, among six ways to write (`put`, `put -`, `Client.Put`, `Client.PutStream`,
PutObject, and multipart uploads spread over two gateways) and seven ways to read (`cat`, `get`, `Client.FS`, `File.ReadAt`, GetObject,
ranges with `If-Match`, and the mount). It also ran conditional writes, deletes, augments and trims. It compared every byte, including
those before an error, and checked each path's history with Porcupine. Each run ended by reading every path in every way.

| Run on that commit | Faults | Size | Result |
|---|---|---|---|
| One machine, 6 sites, L = 30 s, W = 12 s | Eight rounds of two sites killed, paused, wiped, rolled back or corrupted | 13,255 operations | No unconditional write failed. Finding 18 |
| The same, past the promise | Four sites' depots killed, five's paused; all managers paused, four killed; everything killed | 4,596 operations | Explicit errors only; nothing lost |
| After each of those | Four sites' depots killed for good | 348 operations | Every reader failed on exactly the 3 lost files of 48. All 12 writes were refused and invisible |
| Six 2-core machines and two clients, L = 2 min, T = W = 30 s | Two sites paused, two wiped, two corrupted | 10,213 operations | No violation |
| The same | A 26 s partition with a client on each side; a power cut of four machines | 7,405 operations | Finding 17 |
| s5cmd, rclone, curl, `mmap`, `--linger` | Two sites killed, two paused, a gateway killed within a part, every replica corrupted | 70 assertions | No failure |
| The first check's scripts | As above | 36,439 assertions | 13 failed: findings 19 and 20, and 11 explained below |
| `test/fault -seed 8801 -duration 2m` | Its own | 14 checks | No violation |

Within the promise, every failed read overlapped a replacement or removal of its file, as the manual allows.

| # | Finding | Outcome |
|---|---|---|
| 16 | A refused S3 upload of several MiB got a connection reset instead of 507, because the gateway left the body unread | Fixed before that commit; `testTooFewSites` |
| 17 | About 3 s after four machines restarted, `stat` of two just-saved files showed a lease of 0 for two replicas each, in one file as `unknown`. Both files were readable and at k at the end | Fixed after that commit: the manager [asks the depot](lease-evidence.md) |
| 18 | `lapsed_leases` rises when a depot is rolled back: to 30 in a two-minute run with L = 72 h, in which no lease can end | Fixed after that commit: depots [log their expiries](lease-evidence.md) |
| 19 | `ls` by a user succeeded immediately after `user revoke`, in both passes | Fixed after that commit: the catalog checks the caller of each read and command; `TestRevocationInvalidatesTokensAndLeavesOneAdmin` |
| 20 | A killed `put` cannot resume at once in a nearly full pool (exit 4) | [Fixed later](orphans.md); `TestUnregisteredAllocationsAreFreed` |

Five of the other failed assertions expect exit code 2 where the contract does not ask for it: `cluster` alone prints help, and `cluster up`
accepts four unusual shapes. Six saw one replica unreachable or corrupt just after a success, each at a site that had just been killed or corrupted.

In an earlier pass, on an overloaded machine, `get --follow --linger 3s` once ended after the first of six `put`s. The first two began
3.25 s apart, so the gap may have exceeded the linger time; that was not proved. Nine later runs were complete.

Not covered: the dashboard, packages, `manager recover`, `catalog restore`, the speed figures, and an independent test of the gateway over TLS.

## Repeat after the last fix

A model that did not write the fix of finding 19 (`cbbdfd2`) reviewed it, then repeated the second check's one-machine runs on
commit `12ae0f5`, once each and in parallel (load average about 70 on 32 cores). The multi-machine runs were not repeated.

| Run | Size | Result |
|---|---|---|
| New: `ls`, `cat`, `rm` or `put` immediately after `user revoke` | 120 users at 6 sites | All refused with exit 1, and no file changed. The second check's binary served 50 of 120, including 21 writes and removals. Finding 19 is gone |
| The cross-front-end program, within and past the promise | 9,313, 3,733 and 348 operations | No violation. Finding 18 remains |
| s5cmd, rclone, curl, `mmap`, `--linger` | 70 assertions | No failure |
| The first check's scripts | 26,950 assertions | 9 failed: finding 20, the same five exit codes, and three replicas unreachable at a site that had just been killed, wiped or rolled back |
| `test/fault -seed 8801 -duration 2m` | 14 checks | No violation |

The review found two limits, neither tested. A status request that allows stale data, and a `ListChanges` call that is already waiting,
were not checked against a later revocation by the catalog (both are now). The fix also changes how a log entry is applied: in a group that mixes builds
from before and after it, a revoked caller's command could be applied by the old managers and rejected by the new ones.

On `195e1be`, the cross-front-end program (19,545 operations) found no violation; `chaos.py` failed 2 of 42,625 assertions, both on replicas unreachable at sites just killed.
A model that wrote neither commit found the test in `701f524` as strict as before, and `195e1be` safe but partial: `chooseSource` drops paced or full links before it compares
penalties, so under load it can still retry a cut-off source. That comes from reading the code: the new test covers only the penalty table, and these runs have no one-way partition.

## Third check

A model that wrote none of the code checked commit `22cbc63`. **No assertion failed.**

| Run on that commit | Size | Result |
|---|---|---|
| One machine: all earlier scripts and the tests below, at a load average of 74 on 16 cores | 65 tests, 44,159 assertions, 283 s | Clean |
| Nine virtual machines: the cross-front-end program on two clients, and a third that downloads | 40,341 operations | No violation; all 1,407 extents at k; no lapse |
| `test/fault -seed 8801 -duration 2m`, without root | 14 checks | No violation |
| A clean clone, without root, on 2 loaded cores | `demo`; `go test ./...` in 6.5 min | Passed |

Six 2-core machines were one site each; L = 2 min, T = 30 s, W = 20 s. Two sites at a time lost power, were paused, wiped or corrupted,
or were cut off: both ways, in each single direction, and from the other servers only. Clocks were stepped by 100 h each way. No request
failed, other than by a concurrent change of its path. Then, past the promise, one client was cut off with two sites for 23 s, which failed
seven of its requests with explicit errors; all servers lost power and started with their clocks 200 h further ahead; and four lost power
again. Each start after a power cut had a new boot ID and an uptime of zero, through namespaces. The downloading client lost power twice
just after a `get`, and kept all 501 files; and once within a `get`, and had no wrong file under a final name.

### Promises driven for the first time

| Promise | Check |
|---|---|
| `manager recover` | Refused beside a leader or a more advanced manager. The old majority then returns, and serves nothing stale |
| `catalog backup`, `restore` | Four damaged backups; three sites drained after the backup; the hold outlasts a lease, and its release frees the rest |
| Drain, retention | An upload open during a drain; a drain with no room; retention across a repeated put, overwrite, `mv`, `augment` and `import` |
| Certificates | The clock stepped to days 150, 300 and 450, with an active and an idle user |
| Depot maintenance | A new address, capacity, lease and credentials; a cloned or foreign data directory; revocation while it runs |
| Metrics | Every documented name exists, and the counts follow the faults; access without a certificate, or with a revoked one |
| Dashboard | 1,012 pages reached by links, over 25 hostile names: no markup injected, no read key shown, every replica reachable |
| Gateway over TLS | Presigned URLs that are valid, expired or altered; truncated bodies; unsupported requests change nothing |
| Packages (commit `b55c7de`) | `packaging/release`, then install, use and purge of the amd64 package |
| The commands in the user, deployment and monitoring guides (`a549ec8`) | Run without root. On `700315f`, 58 variants of a topology and a client configuration were read correctly or rejected |

Not covered: running under systemd, arm64, macOS, a real kernel reboot, a real network file system, the benchmarks and their figures, and the
long and interop tests.

### Findings

All are fixed. Findings 21 and 22 came from testing caveats in the documents: each excused a wrong result.

| # | Finding | Fix |
|---|---|---|
| 21 | **Wrong bytes.** Where `flock` fails, two `get`s of different contents to one name published a mixture, with exit 0, in 4 of 4 tries | The partial file's name includes the content |
| 22 | **False success.** A repeated `put` skipped a synced, closed file that had been changed through a dirty mapped page | The source is synced before it is read; on tmpfs it is hashed |
| 23 | **False success.** A revoked depot that kept running stayed online, received new uploads and counted toward k | It goes offline for good, and is repaired |
| 24 | Racing uploads filled four 20 MB sites with 21 MB, so the loss of a site could not be repaired | Admission counts what was committed since its estimate |
| 25 | Three extents were below k after W = 12 s. Pacing counted from when a new leader noticed the outage, 3.7 s late | It counts from when the depot last worked |
| 26 | A copy of a depot's data directory, started at another site, took over the original's ID | Refused while the original is online |
| 27 | After a restore, `--if-version` accepted a version that had been discarded | Exit 6 |
| 28 | A local cluster's admin was locked out after a year; an expired login reported "broken pipe"; a running gateway never renewed (from reading the code) | Renewal in both cases, and an error with the date |

These tests of known faults fail on `72d30f0` and pass now: findings 17, 18 and 20; `get` across a power cut (a copy of a mounted ext4 image);
a repeated `put` over damage past its first 8 GiB; a reboot with the clock 100 h ahead; `ls` and `stat` during `mv` (6,000 of 12,000 files);
`import` naming 30 of 577 missing extents; and a leader that reaches no depot. The old `lapsed_leases` also missed real lapses: 0 for 20.
The reboot test first passed on the old commit, because a newline in its clock offset disabled the step. Running each test there found that.

### Replaced assertions

Earlier verdicts had failures that needed an explanation. The scripts now state the exact condition.

| Was | Is |
|---|---|
| `cluster` alone, and four unusual shapes, exit 2 | Help and exit 0. A shape either accepts uploads, or warns and refuses them with exit 4 and no file |
| k replicas are `verified` just after a success; skipped if `stat` took 0.5 s | No time limit. Another state counts only at a site where the script injected a fault during that `put` or `stat`, or whose fault overlapped that `augment` |
| The cross-front-end program counted a lease in any state | The replica is `verified` with T, or its site is in the fault log. `verified` with no lease is a violation |
| Failed requests, a missing mount and exceptions in threads were only printed | Each fails the run. A request may fail only with k sites down, or by a concurrent change |
| An error in a 200 response to CompleteMultipartUpload was unclassified | It is classified by its code, as S3 specifies. This was the only violation in a multi-machine run of 44,293 operations on `da779dc`: a correct `PreconditionFailed` |

Three new assertions were wrong too. `manager list` prints its table but exits 7 without a quorum, like `status`; `dashboard` refuses a
non-loopback address with exit 1; and an upload is rightly refused after the test has shrunk a site that repair would need.

### Slowest commands

One run each on `700315f`, with the client and 17 nodes on 2 loaded cores and one disk. On 14 files, no command took over 0.31 s.

| Command | `/usr/share`: 50,640 files, 795 MiB | One file of 1 GiB |
|---|---|---|
| `put`, and repeated | 17.6 s, 6.7 s | 6.3 s, 1.5 s |
| `get` (before it synced), and repeated | 9.7 s, 4.7 s | 7.4 s, 0.5 s |
| `import` | 23.1 s | 6.4 s |
| `augment`, `trim` | 10.8 s, 9.2 s | 2.6 s, 1.9 s |
| Any other depotfs command | at most 5.3 s | at most 2.1 s |
| `s5cmd cp`, `rm` through the gateway | 40 s, 31 s | 4.3 s, 0.1 s |
| `du`, `tar` through the mount | 95 s, over 200 s | 0.04 s, 5.2 s |

The mount's `tar` was later made [a fifth faster](mount.md#name-cache). Each `stat` of a file is one linearizable read, unless `--name-cache` is given.

## Repeat of the third check

Another model that wrote none of the code repeated the third check, once per commit, with the same scripts, limits and seed.
It failed on `ca3bb44`. **On `41f7b94`, which has both fixes, no assertion failed.**

| Run | `ca3bb44` | `41f7b94` |
|---|---|---|
| One machine, 65 tests | 2 of 41,264 assertions failed: finding 29 | None of 47,564 failed |
| Nine virtual machines | 1 violation in 42,039 operations: finding 30 | None in 43,943; all 1,480 extents at k; no lapse |
| `test/fault -seed 8801 -duration 2m`, 14 checks | No violation | No violation |

Neither finding lost a file or returned a wrong byte. Both depend on timing, and their code had not changed since the clean third check.

| # | Finding | Fix |
|---|---|---|
| 29 | Depots filled a disk that they shared with managers, and two of five managers panicked on `ENOSPC` | A depot leaves a tenth of its file system free, up to 512 MiB |
| 30 | 12 s after a one-way partition healed, four managers took two working depots offline for up to 0.5 s, so `stat` called a new replica unreachable. By the logs and the code, TCP retransmitted an abandoned heartbeat and its cancellation after newer heartbeats, a case that the fix of finding 7 missed | An overtaken heartbeat is ignored, and `stat` asks an offline depot that has just granted a lease. The managers logged 16 such closes before, and none after |

Three new tests passed on `41f7b94`:

- `cat` and the gateway read 136 ranges of over 4 MiB each, nearly all unaligned, at four extent sizes. All bytes were exact. For the 61 that met a
  destroyed extent, `cat` named exactly the missing extents, and the gateway named the first or ended the response early.
- A mount with `--name-cache 1h` read 20 files exactly after `trim` or `drain` had moved all their replicas since the lookup.
- Four concurrent uploads overfilled a 600 MiB disk that 12 depots and five managers shared. In four runs, no node exited and every saved file was exact.

**The fix of finding 29 is partial on a small disk.** In that last test, free space still fell to between 0 and 23 MiB: each manager grows in steps
of 35 MiB, probably preallocated log files, and the reserve was 60 MiB. A manager still panics if a write finds the disk full. When another program
filled it on `ca3bb44`, all five did; after space was freed and they were restarted, every acknowledged file existed.
Both were addressed later: [the reserve](depot-store.md#a-reserve-on-the-file-system), and [the panic](manager-full-disk.md).

Two changed tests were reviewed. `TestExtremeLeasesAreCappedAndKeptAcrossRestart` keeps every assertion and now also checks the store.
`TestConfirmationBringsAnOfflineDepotBackAtEveryManager` still fails, in 20 of 20 runs, if a confirmation from before a failure brings a depot online.

## Fourth check

Three more models, none of which wrote the code, each checked one commit. The first added 11 tests: system calls on changing directories
through the mount, S3 writes that race DeleteBucket, slow readers during overwrites, and depots and managers with full disks.

| Run | `790aebf` | `eecae7d` | `c96ff6a` |
|---|---|---|---|
| One machine, 76 tests | 5 failed: findings 31 to 33 | None of 77,120 assertions failed | None of 68,431 failed |
| Nine virtual machines | Not run | No violation in 38,838 operations | None in 43,097; no lapse |
| `test/fault -seed 9001`, 14 checks | Not run | No violation | No violation |
| Review of the changes | | Findings 35 to 37 | Inexact error numbers in the docs |

| # | Finding | Fix |
|---|---|---|
| 31 | For 1 s after a directory changed, the mount resolved paths through the old one; `open("d/../f")` could open the wrong file | [Directories are not cached](mount.md) |
| 32 | `stat(".")` stayed stale without a bound | It reads the catalog |
| 33 | `repeated_bytes` missed an extent that was lost between its store and its commit | It is counted |
| 34 | A listing that overlapped a move was empty, with no error, because `readdir` takes `ENOENT` for the end. The check had only logged this | `ESTALE` |
| 35 | An older manager ignored a new field of a command, so its catalog diverged during a rolling upgrade | A manager stops at an unknown field, and does not propose one. Checked against a build with an added field; builds before the fix still diverge |
| 36 | Any signal made a lookup fail with `EINTR`. A shell with background jobs found an existing file missing in 126 of 300 tests. Our own test had hidden this by retrying | Lookups ignore signals: 0 of 300. A killed process now waits for the lookup |
| 37 | An open directory stands for its path, so after a swap it lists the other directory, unlike in POSIX | Not changed, but documented. Each listing was a real state of the path, and no promise covers a snapshot of a tree. The reviewer's test of POSIX behaviour still fails |

Findings 35 and 36 came from reading the code after every scripted check had passed.

For finding 35, a manager decodes without unknown fields and compares the command's size, which avoids a walk by reflection. In three
alternating runs, the catalog applied 48,500 to 51,700 files/s before and 51,200 to 53,500 after. The proposer's extra decoding was not
timed. A version prefix on each command would also have stopped the earlier builds, but changes the log's format; it was not built.

## Fifth check: trees, permissions, watches and the upgrade

A model that wrote none of the code drove the binary as ordinary users, with a new black-box program of nine scenarios, on one loaded
machine. Three of them kill, pause or wipe two of seven sites at a time for 70 s, always including the leader's.

| Scenario | Promises |
|---|---|
| Namespace | A listing or `get` during `mv`, `rm -r` and restore has all of a tree or fails. Killed puts resume. A colleague gets no private name or pending byte |
| One busy file | `cat`, the gateway and two mounts, one of them paused at times, return exact bytes, never older than an acknowledged write. The trash keeps every version |
| Watch | Every line that a writer appends is saved, while `put --watch --remove-source` is killed, on ext4 and tmpfs. A follower gets the whole run |
| Space | Four users fill unequal sites and refill them over the trash, within an independent limit. The two largest sites are lost, and two more after the repair |
| Shrinking | Five managers are lost one by one down to two. Three outdated ones return while those two are paused. No acknowledged file is lost |
| Upgrade | A cluster of the first release, with a lagging manager, a writing client and an interrupted `put`, keeps every file, version and lease |
| Readers | Five readers at two sites download new random and compressible data while depots there fail and cache files are damaged |
| Trash | An outage with a waiting upload purges nothing from a nearly empty pool |
| Probes | Single sequences of commands, each aimed at an assumption found by reading the code |

Nothing is compressed on loopback, so the upgrade and the readers use 10 ms links of `bench/wan`.
No run returned a wrong byte. Every finding began with reading the code, and only the last needs a fault:

| # | Finding | Fix |
|---|---|---|
| 38 | **Loss.** After `--remove-source`, a new file that equalled or extended the removed one was taken for it. Three logs kept 18 of 40, 31 of 47 and 33 of 51 equal lines | Another mtime makes it another file. The inode would not do, since ext4 reuses it at once |
| 39 | **Loss.** `--remove-source` replaced a file that another host had saved and removed since the comparison, which left it only in the trash | The commit is conditional on the version that was examined |
| 40 | **Leak.** An overwrite through S3 or `put -` made a file of mode 600 or 660 public. So did a CopyObject with a new checksum | The replaced file's mode, or the source's, is kept |
| 41 | **Leak.** Restoring one file of a private tree created its parents with mode 1777 | The trash records the outermost private ancestor |
| 42 | **Leak.** The gateway pruned an empty private directory, and the next key created it with mode 1777 | It is not pruned |
| 43 | `put DIR /runs` by the first user of `/runs` gave it mode 755. Colleagues could no longer save there, and that user could purge their files | A sticky directory with others' entries keeps its mode |
| 44 | **False success.** `put --include` cleared the marks of an interrupted `put` of the whole tree, so `get` exited 0 with a part | A selection supersedes only itself |
| 45 | A file lost its group when `put` appended to it | It is kept, as in any other replacement |
| 46 | The documents called the mount linearizable, but a change is visible to others while it still waits for the mount's lease. From reading the code | They now promise what the brief does: no acknowledged change is missed |
| 47 | **Loss of the trash.** A leader that had just started counted the depots that it had not heard from as full, and purged the trash for an open upload | No purge until every depot has reported or timed out |

Left as they are: the owner of a shared parent can still `chmod` or move it on purpose. A multipart copy of a private object has mode 644,
like any new multipart object. `trash restore` does not wait when it is refused, as it was once, just after nodes had restarted. Finding 47 was first taken for a wrong
guess: its scenario passed four times, and failed twice in the fifth run, at a load average above 200.

## Sixth check: shared file systems, streams and unfinished trees

Another model that wrote none of the code read the changes since the fifth check, repeated its nine scenarios, and added eight.

| Scenario | Promises |
|---|---|
| Shared | Watches remove sources from bindfs mounts while an unseen writer appends, two sites fail, and the watch is killed. One file is locked and grows. Two watches share one directory |
| Two watches | 60 outputs that two watches race to remove keep their names, and both exit 0 |
| Streams | A killed `put -` is repeated at once or later, within a tight or an ample quota. A suspended one outlasts the loss of three sites in turn |
| Markers | `cp -r`, `tar`, `s5cmd`, a server-side copy, `export` and `import` exit 0 only with a whole run. A follower gets the last content of a file whose upload is killed, and repeated with other bytes and extent sizes |
| Small files | Stored MD5s are exact at 13 sizes, on ext4 and tmpfs, after edits and appends. A repeated `put` finds damage at three of four sites |
| In place | After SIGTERM, SIGINT or SIGHUP during the copy the file is whole, and after SIGKILL it is marked |
| Stall | Four of five managers pause for longer than L during commits. Then added replicas fill an unequal pool, which loses two sites, and two more after the repair |
| Purge | A cache drops a purged file and keeps its neighbor exact. 15 commands by the first user leave a shared parent open. Markers show no private name |

On eight virtual machines, with the fixes of 48 to 50, two users kept six sites of 160 to 900 MB full for 330 s with `--remove-source`, `augment`,
followers and overwrites. The two largest sites lost power for longer than L, a three-way partition left no quorum for longer than L, and then three of five
managers lost power. None of 4,851 assertions failed, in 6,502 commands. The 474 lapsed leases were all on the two depots that had no power.

No run returned a wrong byte. The findings came from reading the code, and none needs a fault of the cluster:

| # | Finding | Fix |
|---|---|---|
| 48 | A killed stream counts as active for 10 s, so a repeat in that time did not replace it. It kept its quota for a week, its directory stayed unfinished, and under a tight quota the repeat was refused | The repeat flags it, and it is dropped if it stays silent |
| 49 | A locked file was marked as removed although it stayed, so each save left a permanent copy: eight of a file that grew four times | The upload remembers which sources it has kept. A restarted watch still leaves one copy |
| 50 | **Wrong name.** Of two watches of one directory, one took a file that the other had just removed for a changed one, and renamed it remotely. Each also uploaded the other's quarantine | The source is opened before the rename, and no walk enters a quarantine. A first fix used `stat`, and failed the next run, since FUSE caches the status of a removed file |
| 51 | **Loss after a day.** A plain `put` that was already running replaced a file that another host had since saved and removed | The catalog rejects that commit, and `put` renames the file first |

Left as it is: on bindfs, a watch once left an empty quarantine directory, probably because FUSE had not yet released the unlinked file. The next
`--remove-source` deletes it.

The changed checks of the fault run are stricter than before. Three tests cover less. That of the trash's order was resized to avoid a fault that is [not fixed](intermittent-tests.md). That of a site that is writing now reads one extent instead of 32, and the
space tests give a `put` that must succeed the default timeout instead of 3 s. The stream limit's test has a new model of the queue, with the same thresholds.

## Seventh check: fills, caches as sources, job chains and subscriptions

A model that wrote none of the code drove the command line as ordinary users, on one machine, with four clusters on eight cores under `bench/wan`.
L = W = 60 s and T = 10 s. Two sites at a time are killed, paused or cut off (one way too), or one of their depots is killed, paused or wiped.

| Scenario | Promises |
|---|---|
| Large files, 20 ms | Files of 50 to 300 MB are saved at k sites by killed, paused and edited puts. Followers, downloads and ranges are exact while cache files are damaged and `augment` races `trim`. All space returns |
| Full pool, 10 ms | Four users fill unequal sites with `--remove-source`. A refusal keeps the source. Repair outlasts the loss of the two largest sites. After three more, missing extents are named exactly |
| The guide's recipes, 80 ms | The batch script runs on a host that reaches only its own site. It is killed at its time limit, crashes, and ends on a new scratch disk. Three subscribers, killed at random, analyze each output whole. The notebook reads exact values |
| Rapid chain, 80 ms | The same with `--min-age 1s`, seven jobs on one scratch disk, 96 outputs and four subscribers |

| Commit | Commands | Faults | Subscribers killed | Assertions | Failed |
|---|---|---|---|---|---|
| `17520ba`, seed 1 | 965 | 97 | 157 | 3,492 | 1 by finding 53, 6 by 54, and 59 because the script had not installed the Python package |
| `a856789`, seed 2 | 806 | 84 | 172 | 2,934 | 12, all in the rapid chain: findings 52 and 54 |

No run lost a file, returned a wrong byte or let a lease lapse.

| # | Finding | Fix |
|---|---|---|
| 52 | A site failed between a watch's last pass and its last removals. The job exited 1 and left the run unfinished, with a part of its last checkpoint on scratch | The watch repeats the pass, up to three in all |
| 53 | In the same case a plain `put --remove-source` keeps the source and exits 1 | Since bac17b2 it saves the file again, as a watch does |
| 54 | When a file of a delivered directory got new attributes or was sent again, subscribers prefetched it into a staging directory that nothing removed | The feed discards what is staged for an output with nothing new |

The checker wrote both fixes. Not covered: separate machines, upgrades, the mount and the gateway.

A third pass of the seventh check, on 9dedc73, ran 796 commands, 89 faults and 182 kills of subscribers. It lost no file and returned no wrong byte. Four of its 2,938
assertions failed by finding 55: each of four subscribers left a hidden `.depotfs-*.partial-*` file. 8494750 [removes those](change-feed.md); the check was not repeated on it.

## Eighth check: upgrades, rewritten outputs and separate machines

A model that wrote none of the code drove the binary as ordinary users, and changed no code. On one machine, mostly at a load average of 100 to 260, T = 8 s, L = 45 s and
W = 60 s (L and W doubled on starved cores). A fault kills, pauses or wipes two sites; in the last two rows it kills or pauses one.

| Scenario | Commits | Commands | Faults | Assertions | Findings |
|---|---|---|---|---|---|
| Upgrades from 8690089, from 19b02c2 and through both, with 0, 3, 9 and 14 of 14 depots upgraded | 31f18ed, 39836d7, 0f097a2 | 11,603 | 30 | 10,003 | 56 |
| Permissions and the trash: 4,520 drawn operations through the command line, the gateway and Python | 31f18ed, e3790a8 | 6,330 | 12 | 15,649 | None |
| A full pool of unequal sites, with five depots of 19b02c2, watches, subscribers and a drain | f9f08d5, 0f097a2 | 1,532 | 23 | 1,651 | None |
| Killed and edited puts with three followers, 26 drains and 163 corruptions of cache files, at 30 ms | f9f08d5 | 311 | 12 | 121 | None |
| All nodes and clients on two cores, beside 16 busy loops | e3790a8 | 286 | 4 | 226 | None |
| 168 runs of drawn local rewrites, renames and kills, beside watches on one or two hosts | 39836d7 to 74b3d52 | 2,531 | 9 | 1,667 | 57, 60, 61 |
| 180 drawn sequences of `put`, `mv`, `rm` and restore, beside followers whose user adds files | 138e07c, ee4740b | 5,845 | 12 | 1,276 | None |

Another 108 assertions failed without a fault of the product: 87 by two errors in the checker's models, 10 because it removed files to free a full pool, 4 because
watches waited for that space, and 7 because `--by-age` keeps earlier files, as documented.

724803e ran for 390 s on eight one-core virtual machines, with 40 ms added to each round trip, 300 Mbit/s, T = 10 s, L = 120 s and W = 80 s. Two of the eight depots ran 19b02c2.
Four users kept the pool at its admission limit, with four watches that removed sources, and two subscribers that each got all 223 outputs whole. The two largest sites
lost power, and every extent was back at k within W. A three-way partition then left no quorum, all five managers lost power, and one site lost power during a one-way cut of another.
None of 1,823 assertions failed, in 1,400 commands. Then all eight machines lost power during a loop of `put --remove-source` and `get`, and none of 28 failed.

No run lost a file, returned a wrong byte or let a lease lapse. **The check is not clean:** 57 to 60 reproduce on 74b3d52, with no fault of the cluster. Findings 58 and 59 came from reading the changes.

| # | Finding |
|---|---|
| 56 | **Stuck.** `import --timeout 10s` of an export with some extents only on wiped depots ran until it was aborted, after 50 to 240 s, four times on 31f18ed and 39836d7. On 74b3d52 it exited 5 in all five tries, but at a far lower load. 724803e fixes [its cause](import.md) |
| 57 | **Leak.** A watch sees an output of mode 700 deleted and created again with mode 755. Colleagues can then read the old files |
| 58 | **Wrong answer, since ba2d07e.** In an open run, saving one changed file of an output with no numbered files moves its other files to a backup. `get` of the output exits 0 with that one file. A `chmod` of a directory that continues a series and overwrites one file has the same effect |
| 59 | **Wrong answer, since ba2d07e.** The backup of a killed job's half-written output has no mark and matches `plt*`, so a subscriber runs `--exec` on it |
| 60 | **Wrong answer.** `NAME.tmp` is saved, created again with fewer files, and renamed within `--min-age`. `get` exits 0 with files of both versions |
| 61 | Two hosts whose parts of one directory end with different names rename it back and forth, so one part is saved under the other's name. Seen on f9f08d5 and 138e07c |

cd9add3 [reverts ba2d07e](output-versions.md), after which 58 and 59 no longer reproduce. 57, 60 and 61 are open. A failed job's half-written single file still reads as whole, as documented.

Not covered: the mount, relays, quotas, network file systems, and upgrades of managers on separate machines. The large puts that overlapped a power loss there had all been waiting for
space, so that run does not show a power loss in the middle of a large transfer. Its cores were not shown to be saturated.
