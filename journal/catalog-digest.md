# Finding a damaged catalog

**Problem.** One flipped bit in the last record of Pebble's manifest reads as the end of that file. The manager then ran without its older tables but with a
current state record, answered with half of the files, and told the others that it had swept depots whose rows it lacked.

| Option | Verdict |
|---|---|
| Check the manifest against the directory | Covers one cause |
| Hash the commands or the write batches | Free, but stored rows cannot be checked against it |
| Scan at an agreed revision, and compare among managers | No cost in applying, but a manager cannot check itself before it answers |
| **A sum of row hashes for each table, in the state record** | Built; the others were only considered |

**Applying.** A sum needs the old value of each row that is written. Extents and index rows are known to be new or are already decoded, and the rows of
a batch of new files fall in ranges that are known to be empty. The remaining lookups take 1.6% of the apply time in a profile of `BenchmarkApplySmallFiles`,
and tracking those ranges, old and new, 5.7%. Timings on the shared machine varied more than that. Before new contents were among those ranges,
two alternating pairs gave 49,500 and 39,200 files/s without the digest, and 41,400 and 37,600 with it; one run afterwards gave 53,400.

**Starting.** `BenchmarkVerifyRows` checks 8.7 million allocations a second (3 million, in large files, cached, four shared cores). That extrapolates to 6 s
for 50 million, and longer from a cold disk. Commands and answers wait for that. Renewal does not: refreshing from a damaged copy is harmless, and only
calling the sweep complete is not. So the small tables are checked first, and a sweep counts only if it saw as many rows as they list for the depot.
Without that count, leases lapsed by two minutes in the renewal simulation although two managers were intact.

**Comparing.** Managers apply in different batches, so they record the digest at each tick of the catalog's clock. Only a majority can condemn a copy; trusting the
leader would let one bad copy replace four good ones. This is also the only check of a copy that an earlier release had already damaged.
At first such a copy answered for 5 to 10 s, or for ever without a majority. Now a flag in the state record, which survives restarts and snapshots, refuses requests until a majority matches.

Managers that migrated from format 1 at different revisions can have different directory IDs, although each copy is right. A minority of those is rebuilt once, which makes all later
comparisons meaningful. With no majority nothing is replaced: the catalog is unavailable until an operator picks a copy with `manager recover --force`.
Comparing only the tables without directory IDs would avoid that outage, but would miss lost entries.

**Left out.** Stored results of commands: expiring an hour of them would need a scan, and their messages differ between releases.
