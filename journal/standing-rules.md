# Standing rules

Policy belongs to files, so after `augment /runs --site S` the next output had no pin, and a pin never expired. Delivery to a site needed a user's
process. A rule had to fix that without a second reconciler, and without making a move or a publication depend on the size of its tree.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| Where is a rule's effect? | Pins in the content's row, as a layer above its own policy. Editors take the layer off and put it back | Matching when the reconciler reads an extent: the unsettled set, the ledger and quotas all assume a stored policy. Entries among a reader's additions: a writer's `trim` takes those away |
| When is a new file pinned? | After its command has succeeded, from the command's list of changes, with an admission of its own | Inside the commit: the upload's admission would include the rule's growth, and each path (concatenation, restore, move) would need a hook |
| Trees that move, arrive or change mode | A scan in the rule's queue, which runs as a task | Visiting them in the command, which is unbounded |
| How does a withdrawal find its pins? | Each directory counts each rule's pins below it | Scanning the rule's path misses files that have moved. The counts were first in the directory's record, which every command rewrites; with thousands of rules that grows, so they have rows of their own |
| Who pays for a shared site? | Each user, once | Only the first: the end of that rule would need another user's quota |
| Direct delivery | S is preferred for the last of the upload's k replicas. It counts among the k; see below | A pin in the upload, which waits for a slow S. A replica k + 1, which either is awaited or is cancelled just before it ends |
| A conditional write | A pin raises the version, but not the policy version | Raising both fails another user's append |
| Showing the copies of later files (120 MiB waited for a slow site with no line in `tasks ls`) | The leader reads the unsettled set once a second for all rules, in at most a thirteenth of its time, and keeps one task open for each rule with a backlog. Done bytes count only the contents up to the previous pass's last, so arrivals do not hide the rate | A task row for each file adds to every save. A figure in the leader's memory alone needs a second path in `tasks ls`, `tasks wait`, `status` and the dashboard, and followers could not answer |

A queue of over 16 scans merges into one of their common ancestor. On a busy `/runs` that would have rescanned everything for ever, so a scan
has a first revision, and skips the trees that have not changed since.

## Figures

Four cores of a loaded machine. Applying commands of 1,000 new files (`BenchmarkSaveWithRules`), median (worst) of three:

| Rules | µs for each file |
|---|---|
| None | 24 (25) |
| 4,096 on other paths | 26 (28) |
| One that does not match | 28 (28) |
| One that matches | 40 (40) |
| Three that match | 53 (56) |
| 1,024 that match; most of the work is left to scans | 46 (59) |

A first version of that benchmark showed 59 µs without a match. It went through the pacer, which slowed the series because the rule's owner had just been active.

With [the present pacing](pacing-background-commands.md#result), on 16 idle hardware threads, a million files take 160 s to pin and 168 s to withdraw. Another user's medians
rise at most 1.2 times, and the p99 1.9 times. The rest of this section precedes it.

`go run ./bench/catalog -managers 3 -depots 1 -seed-files N rule`, one run each. All nodes share the four cores, and the reconciler keeps
failing to copy from the stub depots. The last two columns are another user's median stat and put, in ms:

| Files | Rows in a step | Apply, with the leader killed halfway | Withdraw | Without a rule | First half; second half; withdrawal |
|---|---|---|---|---|---|
| 1,000,000 | 8,192 | 134 s | 176 s | 3.1, 11 | 4.2, 36; 4.9, 40; 7.5, 51 |
| 250,000 | 2,048 | 28 s | 37 s | 2.6, 9.3 | 3.3, 22; 3.3, 21; 6.7, 24 |
| 1,000,000 | 2,048 | 137 s | Over 140 s; the run was stopped | 2.7, 12 | 4.0, 24; 5.7, 28 |

On eight loopback sites, all of a 310 MiB upload went to S directly, in two of two runs. With S paused, each `put` took 1.1 s longer, and the first
to an S of 1 MB/s took 3 s longer: the usual allowances for a late transfer. A transfer to a preferred site is now replaced after three times the usual
duration, or 250 ms. In simulation such a `put` ends within 0.75 s.

## Found on the way

- The fault run (seed 31003) saw a rule end 0.13 s early while the disks were starved. An expiry allowed for one tick interval of lag, but a tick adds up to three,
  and so may the one in flight. Retention had the same defect. Both now allow six.
- A restore from the trash was refused if a rule's pins no longer fit. It now drops them, and the rule pins what fits.
- Seed 9311 failed the new check because the managers had forgotten a lost site's depots, and the rule reported that as a gap. The check now accepts that gap for such a site.

## Delivery on 200 depots

Three rules and 34.4 GB of `put` on 8 sites of 25 depots: the first two sites were complete after 289 and 366 s, against a limit of 131 s.

| Cause | Change |
|---|---|
| Each rule raised a new file's target, so that the file kept k replicas beside S. Three rules meant six, and 45 GB went to sites that nobody had named | A new file's target rises only if the upload sent S nothing, or the pins would take the last unpinned replica. Three rules mean four. An existing file still gains a replica, so that a reader's rule moves none. No rule causes an unpinned copy while a pinned site waits |
| Any user transfer cut a site's window for copies above k to one extent. One `cat` of 16 KiB every 1.5 s held a site at 6 to 25 MB/s; without it the site received 190 | That takes over one transfer for each four depots. Sites of up to three depots behave as before |
| An extent was queued only in the flow of its first missing pin | The flow is drawn from the missing pins. That affects only the shares, since a task offers its extent to all of them |
| The puts gave each rule's site 15 GB, as without rules | None. That is 230 MB/s of the 262 of a site's disks, so more would only slow the upload |

The changes were not timed at that scale. Where the upload missed S, the copy to S replaces the
unpinned replica that is listed last, which may be the one at the writer's site.

## A share of a busy site

A site with over one user transfer for each four depots still got one copy at a time. `go run ./bench/hosts -duration 20s -file-size 32MiB augment-link augment-disks` has
four hosts download at a site of eight depots, beside an augment to it. Either its link of 110 Mbit/s is the limit, or its disks of 2.5 MB/s are. Every run is listed. Two or three clusters
shared twelve reserved cores of a busy machine, and the first two rows include runs of 16 and 30 s. The run on starved cores had six.

| Copies in flight | Link: users' loss, % | Link: copies, MB/s | Disks: users' loss, % | Disks: copies, MB/s |
|---|---|---|---|---|
| One, as before | 10, 8, 2, 7, 8, 11 | 1.5, 1.5, 1.3, 1.3, 1.1, 1.5 | -3, -27, -2, 1, 5 | 1.7, 1.4, 1.5, 1.0, 1.3 |
| The usual window | 11, 16, 2, 7 | 1.8, 1.6, 0.9, 1.3 | -17, -9, 3, -3 | 1.4, 2.2, 2.4, 1.3 |
| Also one for each four user transfers (one run, on starved cores, where the first row had 14, 1.3, 31 and 2.3) | 46 | 4.7 | 34 | 6.0 |
| **Chosen:** of those transfers, at most one for each depot counts | 12, 20, 10 | 1.7, 2.5, 1.6 | -4, 1 | 1.4, 1.3 |

**Wrong guess: that the special window was the limit.** Without it, the window is what the site has received in 3 s. Users slow a copy until one extent takes longer than that, so the window
never admits a second. The share therefore counts batches. On a full link TCP divides by streams, and a download through the site cache has about one for each depot.

With slow disks, no gain shows beside the download. That lasted about 12 s, and only listed copies count, of which one takes 6 s or more. Beside small reads, the copies rose from
between 8.7 and 10.4 MB/s to between 10.8 and 13.1 in both layouts, and the reads' median from between 0.64 and 0.75 s to between 0.72 and 0.91. A site of 25 depots gets seven copies at a time, which was not timed.

The share counts only the target's users. A site whose uplink a `put` fills sent 0.3 MB/s of copies, against 1.0 before, and the `put` lost nothing, against 8% (`augment-from-link`, one run each, in which only a few extents were copied).

## Open

- Once admitted, a rule's replicas count in the pool like any added ones, so a pool that they fill refuses uploads.
- A stream whose mode is known only at its end, as through the gateway, is sent to S directly only for its writer's own rules.
- A rule's scans run one after another, so a tree that arrives during the first scan of millions of files waits for it. Saved files do not.
