# Open bugs and leads

[Known issues](../README.md#known-issues) lists the open bugs that have been reproduced, and the files in [bugs](bugs) and [suspected bugs](suspected-bugs.md) say why each is open.
What other programs do by themselves is in [a table of its own](../docs/analysis.md#other-programs).

This page lists the rest. Developers and testers (all models) named these leads. None has a test, and each comes from reading the code unless it says otherwise.

## Left by fixes

Each is a case that the fix of a bug in [bugs](bugs) does not cover. Those that could lose data or answer wrongly come first.

| Lead | Why it is open |
|---|---|
| In one run of an independent history check, a live `subscribe` kept a wrong file for 40 s (seen in one of two runs of that seed) | Its history was not kept |
| A reader's running trim may withdraw that reader's later augment | Two attempts missed the race |
| `cp` over an older step counts as a rolling checkpoint, so `next` can publish a half-written step | The two look the same |
| A job that adds tiles to the removed `next` steps of an earlier job replaces them. They stay as `.NAME.~VERSION~` | A restarted job must be able to rewrite such a step |
| Without `x-amz-meta-mtime`, only its ETag shows that an object is lost, so `aws s3 sync` takes it for a copy | An old time made clean-ups by age delete it |
| A clean-up by `Last-Modified` can delete the placeholder of a new file that has an old mtime | Its time follows its source's |
| `policy set --retention never` marks no symlink or directory, and not a file whose plain `put` overtakes the task | Not attempted |
| A symlink that is moved after a restore loses its protection as an only copy | Not attempted |
| Depots of the fifth release store no set of depots, so a shifting partition during an upgrade may let two groups of managers acknowledge | It ends with the upgrade |
| A later job that rewrites an ordinary directory with fewer files merges into it, and so does the `import` of one output | Only outputs are replaced |
| Two sharded jobs with the same local paths look like one, and a sharded `get` into a directory with files can merge a replaced directory (seen) | Not attempted |
| dask cuts a file that grows after its listing, and zarr 2 on a mount takes an undeclared name for absent | Not attempted |
| A `chmod` above a rename hides the rename from followers that are behind | Not attempted |
| `trash ls` shows one page of your entries in another user's item, without saying so. `put` exits 0 when it skips an output with a temporary name | Not attempted |
| Listings in place hide a user's own `.NAME.~incomplete~` and `.NAME.~unclosed-ID~` | Only numbered versions have a flag |
| Tasks and uploads show sizes if the private part has left the tree, or is not saved yet | Not attempted |
| With parts, or a file with an old time, a rewritten output with fewer files makes each job exit 6 | An interrupted `cp -r` looks the same |
| With the guide's `marker` rows and no `touch`, a killed job leaves no checkpoint to restart from | Nothing says that one is whole |
| Changes stop if exactly half of the sites are silent, and those include the first by name | The [tie-break](depot-quorum.md) keeps two halves apart |
| One awaited depot with free space disables overdue purges everywhere, and drains have none | Not attempted |
| `catalog release` keeps refusing for a depot whose disk was replaced after the backup (seen once) | Not attempted |
| Two sparse files of 5 EiB pass the first admission, and a killed upload's lost extents block `drain` (each seen once) | Not attempted |
| A multipart overwrite raises k to the cluster's, and a completion after a depot's loss needs extra quota (each seen once) | Not attempted |
| In `TestStreamOutlivesLeasesAndReplacesLostReplicas`, one extent of a stream was not registered in 3 minutes (seen once, with the race detector on a saturated machine) | 576 further streams did not repeat it, and the test hid the upload's error |

## Could lose data

| Lead | Why it is open |
|---|---|
| A depot that has never heard of a recovery [obeys the managers that it replaced](bugs/cut-off-managers-free-after-recover.md) | It looks like a depot that is only cut off. An unforced recovery [needs most depot sites](restore-activation.md), so these are at a minority of sites |
| A forced restore or recovery replaces a working group that has one voter or was never rebuilt | `--force` declares that the group is gone |
| A depot that joined after the backup is not found if all the managers that it knows are gone (seen once) | Nothing that survives has its address |
| The request of a killed client, such as an [abandoned PUT](bugs/s3-abandoned-put-overwrites-later-write.md), can commit during its [validity period](command-validity.md) | Only the client can cancel it, and the network may delay that too |
| A restored catalog keeps a growing file's merged appends only after a new backup | It [does not know the backup that it came from](provenance.md#limits), which is recorded only once that is stored |
| A copy of an only copy loses that record when a new version of its published output replaces it with the same bytes | The original still exists then, and the new version has a source. Publishing [visits no file](staged-outputs.md) |
| Depots on hosts that share one network file system each count its free space. So do containers with different time offsets, or that see one disk under different device numbers | The identifier of a file system is a kernel's boot ID and a device number, and `statfs` has none that hosts agree on. Depots would need to find each other through a file on it |
| With 40% packet loss at the leader's site and two other sites' depots dead, 2 extents had only one replica after W (seen once) | Four later runs did not reproduce it, two of them with [hedged repair](hedged-repair.md) |
| `GET /v1/allocation`, and the transfers of earlier releases, do not [give way to a late repair](late-repair.md) | They do not know the replies that make a transfer wait |
| A catalog restore revives a retention that was removed after the backup (seen) | The backup lacks every later change. The files go to the trash, and [the runbook](../docs/recovery.md#backup-and-restore) says to repeat it |
| A manager that is killed loses up to 5 s of the reads that `find --unread-for` relies on, and reads from a mount's kernel cache are not seen | Recording each read first would cost it a command |

## Could answer wrongly, or miss damage

| Lead | Why it is open |
|---|---|
| After a change of leader, an unreadable depot counts as online until the new leader has failed to read it for W/16, and at least 20 s | The fault may have been on the path to the former leader |
| With `--by-age`, a killed run's zarr store below the root reads fill values | That flag declares each file an output. `--output` with the store's name does not |
| `--exclude` does not match a directory that is an argument, as documented (seen) | Matching it would make `put run1 /r/ --exclude 'run*'` save nothing |
| A repair that is running during `trim --site` is listed at that site until it has moved | The listing is true, and refusing the copy would leave its extent below k for longer |
| `augment` or `trim` of a published output does not reach the files of its successor that were staged before | A staged file inherits its policy when it is saved. Repeat the command after the publication |
| With `--part`, a part with old mtimes and the published bytes that is moved into place while its watch is down counts as a leftover. `--remove-source` may delete it, and the other hosts' new parts are then published without it | It [looks like a `chmod`](declared-outputs-in-the-client.md#what-was-wrong-at-first) of a part that is already published |
| The gateway believes an `x-amz-meta-md5chksum` that a multipart upload states | Checking it would read the object again |
| A `get --tar` that is killed between members leaves an archive that GNU tar accepts (seen) | It also accepts one that is cut inside a header. Only the exit status tells |
| A queue that all sites share, such as a backbone's, is [charged to each of them](limiting-resource.md), and a policer to none (seen) | The probes cannot tell the first from a pool whose links are all full |
| Traffic and the audit log count the read keys that were handed out, so `checksum`, a resumed `get` and a mount's prefetch overstate downloads | Managers do not see the depots' transfers |

## Could leak

| Lead | Why it is open |
|---|---|
| A private directory that the second release removed or moved is recreated public by a save at its former path after the upgrade (seen) | That release kept no record of it |
| One that the third or fourth release removed or moved has only a tombstone, as has a released path. That can be evicted, or displaced with a tree of over 131,072 rows | A [reservation](reserved-paths.md) is charged to a quota, which the upgrade would have to exceed or check |
| Revoking a stolen admin's device does not end the users and nodes that it has invited | They may be legitimate. The audit log names them |

## Could fail or block

- A depot went offline while the fault run starved every node, at seed 5002 and a load average of 300 on 32 cores (seen once). That seed passed at a load average of 90.
- A `put` of 6,000 files failed on manager links of 2 Mbit/s (seen, also on feb0db8). Two later trials succeeded, without added latency.
- Depots at two sites that falsely report a later epoch stop the managers from serving, `node revoke` included.
- The recall of read leases and the registration of depots are outside the limit on a command's work.
- A restore stops withdrawing a reader's added replicas at half of that limit, and leaves the rest charged.
- After any restore or recovery, the first replacement of each file that was saved from a local source [leaves `.NAME.~VERSION~`](bugs/restore-unprotects-only-copies.md).
- A firewall that limits the rate of new connections may block a depot's port checks, which then become more frequent.
- A backup of an earlier release has no log position, so any running manager's catalog makes its restored manager refuse the first start, until `manager recover --force`.
- A daemon that inherits `exec-lock` from an interrupted `--exec` run blocks `--exec` until that file is deleted, as the notice says. It looks like a worker.
- A multipart completion with a paused site took 29 s, against a timeout of 30 s. An unreadable small file in a mount may wait for two timeouts.
- In the hold, uploads, the repair of a real loss or copies above k can fill a depot, and adoption there then needs another depot's space.
- After a restore to a lower epoch, which needs `--force` without most depot sites, depots refuse frees for L after each of their starts, until `manager recover --force`.
- Virtual machines at one site that were cloned while running, and have never set their clocks, count as one disk.
- `augment` exited 5 for an intact file just after a partition ended (seen once, and not in 100 later calls).
- While one site drops large packets, leadership moves every 10 to 18 s, which [cancels copies](stalled-streams.md) (seen).
- A stream between managers that delivers under 32 KiB in 6 s, with no measured delay, is replaced repeatedly.
- A manager with an older Raft log whose uncommitted tail covers the catalog's applied index may never catch up.
- One silent depot delays relayed heartbeats for its own site, and a leader with slow syncs that is elected again stays for W.
- Beside a late repair on a full link with jumbo frames and a queue of 50 packets, `put` exits 4 (seen in 6 of 7 runs, before users [waited for their turn](late-repair.md); not run again).
- A penalized site counts as idle once a copy's bytes have arrived, so one with slow syncs got a trial copy every 250 ms (seen).
- Behind a proxy of 700 kB/s with deep queues, `put` exited 4 in one of two runs, and `get` moved up to 3.7 times its payload (seen; the proxy was not ruled out).
- A read in a mount gave `EIO` during a replacement, under faults (seen once).
- Adoption from draining depots left 40 extra copies of 20 extents on one depot (seen once), which may matter in a full pool.
- A `trash restore` to another path is finished only by its own user or an admin.
- A replaced tree of an earlier release with more than 16,384 entries is always kept as `.NAME.~VERSION~`, and not moved to the trash.
- A tree of an earlier release with over 131,072 entries is reserved as private if it is moved or removed right after the upgrade, [before the ticks have reached its directories](reserved-paths.md#finding-every-protected-subdirectory).
- If ranks move between hosts and a killed job's parts stay on the old disks, the outputs that the next job rewrites end as `.NAME.~incomplete~` (seen). If such a part is complete and differs, `put` exits 6 (seen). No source is deleted.
- A part that is run again after the close, with an output that stayed incomplete, exits 1 and needs another attempt ID.
- Each attempt keeps its own copy of a leftover: seven `.NAME.~incomplete-N~` of one name after four jobs (seen).
- After a SIGKILL of a watch, an immediate successor publishes nothing for up to about 10 s (seen).
- After an upgrade with a new scratch disk, the last complete outputs of the earlier release's watch become `.NAME.~incomplete~` (seen).
- No test makes the sync of a depot's journal slow during a confirmation: it holds a mutex, which stops the clock of `synctest`. Nor does one cover the restore of the I/O priority, which needs an old kernel.
- A shard's waiting piece is renewed for 6 W but not repaired. After that, the shard must be repeated.
- A manager's catch-up starts again under a new leader, and after an outage of 10 minutes. Nothing slows uploads for it, so on saturated cores it takes minutes.
- A manager whose disk is smaller than the catalog is shown only as `recovering`. Once it has space, it may wait 10 minutes for the next transfer (seen).
- A small request fails after its timeout even at a manager that is ready (seen with 1,000 ranks and 205 nodes on one core).
- Revoked names and forgotten depots' rows stay for good. A restore reads a depot's names in one reply, which holds about 200,000.
- Late in a repair of millions of files, the first `status` shows "0 at risk so far" until its count ends (seen).
- A verification that has waited longer than `--timeout` is not repeated at another manager if its own dies, and exits 7.
- The audit's idle I/O priority can hold a depot's only turn, 5 s at a time, while another program keeps that disk busy.
- A batch of repairs that loses a source lists its complete extents only after its idle timeout, of up to 2 minutes.
- A shard that is repeated after the removal of its source exits 1 if the destination has another name than its argument (seen). A killed sharded `get` can leave a `.depotfs-*.partial-*` file.
- Two commands that send one file, while one removes its source, leave the first copy as `.NAME.~VERSION~` (seen in 5 of 107 runs).
- The copy that stands in for a slow replica during a repeated `put` may go to another slow depot.
- If an earlier release's watch removed some files of an output and had not saved the others, a new watch publishes the rest, and keeps the old tree as `.NAME.~VERSION~`.
- `tasks cancel` leaves the added replica on the successor of an overwritten file that was purged, has grown or has moved. It may take back one that the same user has added to a new file at that path, though never below k.
- Lowering k below the count of readers' pins leaves a replica that the owner pays for after those end. `trim` removes it (seen).
- `status` sums the bytes of tasks that overlap, beyond 8,192 unsettled extents.
- Admission counts the trash as free, but no replica above k purges it. So an `augment` or a rule for a full site may wait until that trash expires.

## Slower than it could be

| Lead | What is known |
|---|---|
| On 200 depots, a `put` ends 6 to 10 s after its last 1%. A cold pool costs 7 s, and the farthest sites get half their share | [The table](delivery-timeline-followers.md) |
| Tasks raise the 99th percentile of another user's `stat` 2 to 6 times on a quiet cluster | [Not traced](pacing-background-commands.md) |
| An augment waits for the extents that other users have in flight to its site | [12 s more](tasks.md) at 2 MB/s |
| The first `put` under a rule for a slow site that has no measured rate took 7.9 s instead of 0.6 (seen) | Later ones took at most 0.3 s longer |
| A rank's first request connects to most managers of a busy group | [It cannot tell that from paused sites](ranks.md#a-busy-group) |
| An extent whose replicas are all on slow or lost disks sets a reader's pace | It [waits for that disk](following-a-delivery.md) (seen in 2 of 8 runs, at 22% and 35% of the healthy rate) |
| A follower beside slow depots with idle disks may never try a direct read | It needs unstarted bytes for that |
| Local reads raise the goodput from which a reader's window follows | A slow link can then have most of a run in flight, and the progress line stands still (seen) |
| Small files reach about half of a hard disk, and depots that share a disk each schedule only their part | No real hard disk [was measured](disk-queue.md). One with a write cache may count as fast until that is full |
| `put --shard` of one file reaches 6.1 times one host on eight | Uneven shares [do not explain it](shards.md) |
| A site that has received only from slow writers for a minute keeps that rate for an hour | Only a long upload [probes it](forgetting-a-brief-rate.md) |
| A depot with a weak link at a followers' site takes 20 s and more for some pulls | [Unequal depots](forty-sites-on-one-machine.md#the-slow-pulls) |
| The state machine applies small files 10 to 18% more slowly than that of baed4339 (shared cores) | The profile has no single cause. On idle cores, whole managers are level with it |
| For 2 minutes after the loss of a site, repair is paced as if users were active | The loads that its depots had open [count as transfers](delivery-timeline-final.md) until they time out. The default window starts repair later than that |
| Delivery by rules takes 1.7 times its limit on 200 depots | [The disks read 114 GB](delivery-timeline-final.md), probably to re-read survivors (not confirmed) |
| With two sites lost there, the slowest `cat` of 16 KiB took 3 to 19 s | Not traced |
| On one machine, `get` of many files is 21 to 25% slower than with baed4339 | [Not traced](final-figures.md). The client alone is [no slower](download-cost-per-file.md), so the depots or managers are suspects |
| Twenty sites that write at once reach 46 to 52%, against 55 to 59% with baed4339 | A stricter limit on a pull's streams gave 57%, but [cost a delivery eight points](forty-sites-on-one-machine.md) |
| A repair's scans pass over the extents that it has repaired | [Small replicas](repair-of-small-files.md) |
| A gateway cannot store the MD5 of an object that its user may not write | Each such gateway reads the object again |
