# Check of rules, ageing and tasks

An independent check, by a model that had written none of the three, from the docs and `--help`.

## Method

Five users ran the command-line client on local clusters of six and eight sites, one of which had 6 MB. Two saved, watched, moved, closed, removed, restored, aged and archived
runs. Three added overlapping rules, one of them with a quota of 3 MB, and two started and cancelled augments. Every few seconds a depot, a site or the leader was killed or
paused, or a site drained. The driver kept its own model of files, digests, k, retentions and rules. It compared each archive with that, and at the end each file's pins, target and replicas,
first with the rules and then without. Separate scenarios covered bad input, a restore, an upgrade, a slow site, and last-read days with all clocks ten days ahead.

No run lost a saved file, gave a wrong archive, ended a rule or a retention early, or left a rule's pin or charge behind. Most defects came from reading the code, and then trying the case.

## Fixed

| Defect | Cause | Fix |
|---|---|---|
| `find --unread-for` listed a directory that was read | One file stood for its directory until the flush, and could be removed meanwhile. Empty files and symlinks have no extent | Reads carry the directory's ID, also for those |
| `tasks wait` exited 0 for a rule that lacked quota, was added twice, or was the last of an augment's sites | The task followed only the files that it had pinned itself | It fails on such a gap, and follows earlier pins. `--no-wait` takes one site |
| Two users' rules and one lost site refused every upload | Admission required all added replicas to fit, also those that the upload did not compete with | It refuses only what raises the bytes that cannot be placed |
| A raised k counted as damage, and its copies stopped other users' tasks | The reconciler saw an extent below k | While the task is open, the threshold of repair is the former k, or the count of listed replicas |
| An augment of 20,000 files exited 6 while a directory was removed every 0.3 s | Each of its four walks read the whole tree | A repeated walk enters only what has changed |
| `find -0 \| xargs rm -r` could fail its own search | A removal ends a listing | `-0` prints once the search has ended |

For the raised k, two other designs failed on paper. An augment followed by the new k charges the quota meanwhile, which can fail that user's uploads. Inferring the raise from the
count of replicas cannot tell it from a loss, because an absent replica is delisted at once.

A wrong guess: that holding back a member's last byte makes `tar` reject the archive of a killed `get --tar`. GNU tar also accepts an archive that is cut inside a header, and a
killed write to a pipe can end anywhere. The exit status remains the proof. After SIGINT and SIGTERM, `tar` did reject it.

## Open

- A pin to a full site purges the trash that has a replica there, each item as a whole, however much room the other sites have. Augments always did. Rules repeat it unattended, and
  leave their replicas in the trash. About one restore in ten found its item gone. Dropping a trashed file's replicas above k first would spare some.
- The copies that a rule needs for new files are in no task, so neither `tasks ls` nor `status` counts them. `du --by-site` shows what has arrived.
- The first `put` under a rule for a new site of 2 MB/s took 7.9 s instead of 0.6, and the next two 3.4 and 2.1. Later ones took at most 0.3 s longer than without the rule.
- A restore of the catalog brings back a retention that was removed after the backup.
- `policy set --retention never` during an expiry exits 0 for the files that are left, and does not mention those in the trash.
- If k is lowered below the count of readers' pins, the replica that the owner then pays for outlasts those pins, until a `trim`.
- A reader who has lost access cannot trim a pin that added no replica.
