# Documented exceptions

A sentence in the docs that excuses a loss, a wrong result or a leak under the defaults describes a bug. A model checked those on managers, depots, the
trash and operations against that rule. It read the docs and the code, and ran only the trials below.

## Limits of trees

Each trial ran once, on real processes.

| Limit | Trial | Why it stays |
|---|---|---|
| A tree that was removed file by file is restored file by file | Paused the restore of 1,501 files 18 times, and killed it. Every `get` exited 6. The repetition [added an earlier removal](bugs/repeated-restore-adds-an-earlier-removal.md), which is fixed | Each item is one move, and the work of a command is bounded, because every manager replays it |
| A refused upload of a tree is partly saved | Lowered the quota during a `put` of 3,000 files over an earlier version, also with `--remove-source`. It exited 4, `get` exited 6, each file was saved or still local, and a repetition completed the tree | A tree's size is unknown while it is scanned or watched. Undoing the part would delete files whose sources are gone |
| A merge has at most 32,768 entries | Merged 33,000. It exited 1, and changed nothing | One command must be bounded, and several would not be atomic. A move to an unused path has no limit |

## Other exceptions

| Exception | State | Reason |
|---|---|---|
| Leases end if no manager runs or reaches a depot | Inherent | Depots must forget |
| Repair needs k sites, bandwidth, room and a quorum; admission leaves slack | Inherent | Without them no placement exists. `status` says so. The README lists the cases in which repair is late |
| Changed bytes count as a failure until they are read | Inherent | Only a read finds them, and no reader gets them |
| After exit 7 a change may have taken effect | Inherent | A lost reply looks like a lost request |
| A group that cannot prove its state stops; `manager recover` loses what only lost managers held | Inherent | The loss of half the voters looks like a partition |
| A restore loses later changes | Inherent | No copy of them survives |
| A restore loses later revocations | [Open](bugs/restore-revives-a-revoked-user.md) | Only depots remember them. Logins that the backup does not know are refused |
| Restores that no depot answers can choose one epoch | [Open](bugs/second-restore-reuses-versions.md) | Nothing that they reach records the first |
| Repair evicts replicas above k, and purges trash early | Inherent | k comes first |
| `depot retire` is never refused | Inherent | The disk is its lender's. No extent goes below k |
| A large `augment`, `chmod -R` or `uploads abort` can be partly applied | Inherent | Commands are bounded. It then exits nonzero |
| A damaged journal frame loses its allocations; a depot on a full copy-on-write disk cannot renew | Inherent | Each is a failure of one site, which repair covers |
| Downtime extends leases, retentions and uploads | Inherent | It keeps data. Tokens [now expire](bugs/token-outlives-expiry-after-manager-outage.md) by the wall clock too |
| A depot does not verify what it sends, and forgets its fence at a restart | Inherent | Clients verify every block, and an orphan expires |
| Detection takes longer under load | Inherent | Load is not failure |
| A listing is one snapshot for 30 s | Inherent | A snapshot keeps rows on disk. A continuation that may have missed an entry fails |
| Owners, special bits and hard links are not saved; a file that is open for writing is | Inherent | The format has none. The saved version existed, and `put` says that it may be incomplete |
| A skip spared recently read replicas | Fixed | `put` re-reads them all |
| `--remove-source` deleted the file of a paused writer on another host | [Fixed](bugs/remove-source-deletes-file-of-paused-remote-writer.md) | It needs evidence that the writer has ended |
| A watch publishes the paused state of another host's writer, and polls for edits | Inherent | Nothing else shows that writer. The last pass compares everything |
| A half-written single file had no mark | [Fixed](bugs/half-written-file-output-reads-as-whole.md) in part | The README lists the rest |
| An output does not wait for a host that has not begun; a rewrite with fewer files keeps the old ones | [Open](bugs/executions-that-no-upload-can-tell-apart.md) | Two executions look the same |
| An earlier host's part went to the trash | [Fixed](bugs/later-host-displaces-earlier-hosts-part.md) | It is merged, and the output stays unfinished |
| Releases cannot share a group or be downgraded; the first release's clients see no marks | Inherent | Released programs cannot be changed |
| The upgrade from format 1 enforces modes 666 and 777; trash of format 2 knows one private ancestor | Inherent | Format 1 enforced no mode, so nothing opens. Format 2 recorded no more |
| Counts of extensive damage are old or lower bounds | Inherent | `status` says so |
| Timeouts, memory, and what has not been measured | No bug | They excuse no result |
