# A slow disk set the pace of a put, and of its repeat

Both were seen in one scenario: five sites of three emulated hard disks, a maximum lease of 60 s, and six clients that save, repeat and read trees of about 17 MB.
One disk hangs, all those of the writers' site fall to 2%, and one at a third site pauses for 7 s of every 8. The figures are single runs.

## A put took up to 140 s

A trace of every hop showed that the transfers were not the cause: late hops were replaced within 3 to 12 s. The time went into the managers' confirmations.

- A probe waited for **every** record of its depot's journal, and a slow disk always has another user's. So a replica that had long been synced was not confirmed within 11 to 26 s.
- Its replacement went to another depot of the same slow site, because that is the writer's. Each round cost the same wait again.

An entry now has the number of its last record, and a probe waits only for that. A replacement avoids the site of the unconfirmed replica, unless it is pinned.
The two were not measured apart. The slowest `put` fell from 102 s to 15 s.

A client that was stopped for 20 s still took 77 s. With leases of 60 s its replicas then need a renewal, which must wait for the slow disks: two rounds of 26 and 12 s.

## A repeated put waited for minutes

With k = 3 and three replicas, k fresh proofs need the slowest disk. Three of the scenario's repeats had not ended after 70 s.

| Option | Decision |
|---|---|
| Count the slow replica by its depot's index, and re-read it later | Rejected: a failing disk is the likeliest to be damaged, and `--remove-source` rests on this check |
| Report it as unreachable, so that `put` sends the file again | Rejected: one slow disk of 200 has a part of nearly every large file, and the client's link may be slower than that disk |
| **The manager copies the slow depot's replicas to others, beside the re-read** | Chosen. It moves only that depot's share, and not over the client's link |
| **Verification has one user's share of a disk,** instead of a ninth | Chosen, for disks that are only busy. It removes a class |

The slowest repeat then took 30 s. The slow replica stays listed, and the reconciler removes the surplus only after it has re-read the survivors, so the copy stays for as long as it is needed.
`verify` has the larger share but no copies: its purpose is to read every replica.

The maximum age of a verification had no caller left and was deleted. Its field in each entry now holds the record's number, so the index has not grown.

## No source for the copies

With two replicas corrupt and the third on a disk at 0.5%, the copy had no source, was not tried again, and the check waited for that disk. The answer could not change: the extent was below k either way.
Such an extent is now left out of the copies, so the file is reported as unsaved and sent again. A replacement that fails is repeated, after as long as the re-read has run.
