# A namespace of trees

## The problem

Entries were keyed by full path, so `mv` and `rm -r` of a million files were a thousand commands (38 and 49 s), and any failure in
between split a run. A trash, a mark on unfinished trees and permissions along a path all need a directory to be one thing.

## The decision

Entries are keyed by (parent ID, name), and each directory has a record that sums up its subtree. Keeping the slash after a directory's
name in the key makes a depth-first walk give S3's order with no sorting.

The summary began as counts for `du` and `mv`. It then replaced three mechanisms that had been planned or written:

| Need | First plan | Why the summary won |
|---|---|---|
| The trash counts against no quota | A flag on each content, set by a background walk | `rm -r && put` would fail on quota until the walk ended, and a restore would need a second walk |
| `rm -r` must not take someone else's files | Check only the parent, as for a move | That let the owner of `/project` remove everyone's runs. Walking the tree is not constant time; owners in the summary prune the walk |
| Is anything below unfinished? | A list of root directories for each upload | A subdirectory that is moved out, or finished before its parent, breaks the list. Counts move with the tree |

Changes are collected per directory and propagated once per command. `-bench Apply -benchtime 100x`, alternating, load about 80:

| | Small files/s | Extents/s |
|---|---|---|
| Keyed by path | 27,750; 28,525 | 57,435; 57,638 |
| Keyed by directory, with summaries, permissions and catalog quotas | 25,476; 26,603 | 60,645; 56,979 |

Trash bytes by site were considered, for admission, and not built: every repair would rewrite all ancestors.

## Rules that differ from POSIX

- An owner has every right. Otherwise `put` of a read-only tree would lock itself out after the first directory.
- A sticky directory gives its owner no exemption. `/tmp` belongs to root, but an implicit parent belongs to whoever saved there first.
- A move into an existing directory still merges. It was first specified to fail, but merging is released behaviour, and it is how a
  run that was split earlier is mended. It is one transaction, limited to 32,768 entries.

- The same first user could still `chmod 700` or move the implicit parent, with everybody's runs in it. Giving it to nobody from the start
  would stop a user from renaming a `/project` that only they use, so it is reserved to admins only while it holds others' entries.

## The unfinished mark in POSIX and S3

At first the mount and the gateway showed no mark, so `cp -r` and `aws s3 sync` exited 0 with a part of a run. These were weighed; only the last was built.

| Option | Verdict |
|---|---|
| Fail the listing, at its start or after its last entry | `os.listdir` and `fs.ls` of a live run would raise, and `os.walk` would silently skip the directory. `cp -r` and rclone would deliver nothing of it |
| Fail it only for an upload that is no longer running | A copy of a live run would still succeed with a part |
| An extended attribute or a response header | No copying tool looks at either |
| **List a file that cannot be read** | Browsing works and shows the mark. A copy delivers what is saved and fails, as `get` does |

The name is not hidden, because `cp -r run/*` skips dot files. It has one byte, because `tar` does not open an empty file. It starts with `!`,
because S3 listings keep no state: a marker that sorted after `0001` would be lost if the upload finished between two pages. A mark that is set or
cleared now recalls read leases, or a mount would show the marker after the `put` had exited.

## Heavy commands and other users

The first measurement was wrong. The other user sent requests back to back, so most of them fell into the moments when the catalog was
idle, and the median during a large `put` looked like 1.3 times idle. With 50 ms between requests it was 3 to 20 times.

Bulk commands are now spaced to a third of the time while another user is active. `go run ./bench/catalog -nodes /dev/shm -scratch
/dev/shm -count 100000 directory`, a quiet 32-core machine, three alternating runs. Idle is 2.1 ms for `stat` and 5.7 ms for `put`.

| Heavy command | Other user's median `stat`, ms: unpaced | Paced | Its own seconds: unpaced | Paced |
|---|---|---|---|---|
| `put` | 6.8; 48.0; 9.5 | 2.2; 2.3; 2.5 | 5.0; 4.8; 5.0 | 8.4; 8.9; 7.7 |
| `chmod -R` | 17.8; 16.7; 15.3 | 2.2; 2.0; 2.3 | 1.9; 1.9; 2.1 | 4.8; 4.6; 5.0 |
| `augment` | 2.0; 2.3; 2.1 | 5.7; 2.4; 2.5 | 5.7; 5.8; 5.8 | 6.8; 6.4; 7.2 |
| Deleting a purged tree | 10.5; 10.7; 8.8 | 2.2; 2.2; 2.3 | 4.2; 3.8; 4.1 | 9.4; 9.4; 9.6 |

The slowest request during `augment` fell from 639 to 948 ms to 171 to 301 ms. The cost falls only on work that is limited by the catalog,
which means tiny files, and only while someone else is active. `augment` of one file of 450,000 extents still raised the other user's median `put` 3.3 times (one run, load 30),
probably because its commits of new replicas are too small to count as bulk. Other shares than a third were not tried. A manager sees every user's
commands but only its own reads, so a user who only reads, through another manager, is not protected. Letting a read skip the unapplied
commands that cannot affect it would fix that, but needs the log's help, and was not built.
