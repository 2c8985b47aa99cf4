# Activating a restore, and its modes

## Problem

`catalog restore` and `manager recover` decided once, offline, from whichever nodes answered, and the result took effect at a start that could be days later.

- Two restores that no depot answered chose the same epoch 1 time in 16.
- A user who was revoked after the backup was accepted again, unless depots ran during the command. Revocations of nodes were never repeated.
- A first start that failed after it listened ended the check for a better catalog.
- A recovery that reached only depots made the working group refuse users.
- A `chmod 600` after the backup was lost, and another user read the file.

## Activation

Both commands now only stage the catalog. The running manager starts the epoch once a majority of the depot sites has promised it. The rejected options were judged on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides | The running manager, in the mode of a storage fault, so it renews leases while it waits | The command, waiting for depots: nothing renews meanwhile, and the start can still be days later |
| What a majority is | Most depots of most sites. Exactly half of the sites count if they include the first by name; for depots, see the [depot quorum](depot-quorum.md) | One depot of each site: two majorities then share a site, but no depot. A strict majority: an even partition would always need `--force` |
| Where the promise is stored | Its own file | `epoch.json`: an activation that fails halfway would fence the frees of the working catalog |
| A working group that only depots reach | Each depot asks its managers' `/readyz`, and two sites refuse the activation | A flag in heartbeat replies: each election would resend the cluster's information to every depot |
| Revocations that arrive late | Repeated during the hold, on the word of two sites. A depot's needs most sites, or two lenders could make the pool give up every replica | Suspending on the word of one: a single lender could lock out any user |
| Replaced managers while their successor is down | They keep refusing, because depots report an epoch that they have promised and then heard of | Any stored epoch: a cluster that an earlier release left at a lower epoch would stop at its upgrade |

The plan was to delete the rules for abandoned rebuilds in `consensus/replacedgroups.go` as well. They stay: `--force` without a majority still chooses an epoch that no depot knows of,
and without those rules its manager would replace a later, working catalog when it returns. So this change adds code.

Giving up became simple. A staged recovery has changed nothing, and a staged restore only this manager's copy, so deleting `rebuild.json` lets the manager rejoin.

## Modes

| Option | Cost |
|---|---|
| Rewrite every mode at the restore | A walk of the catalog, and a second one to undo it |
| Close the entries that are older than the epoch | A move or an overwrite makes an entry new while it keeps its restored mode, and a new file in a directory that was closed would be open |
| One row for each user, which closes all of that user's entries (chosen) | New entries are closed too until the confirmation, and so are other users' entries inside such a directory |

A directory with mode 1777 that holds several users' entries can still be searched and added to, or whoever first saved into `/runs` would lock everybody out of their own files.
`manager recover` at first closed nothing, so that a lost majority would not stop all sharing. But that majority can have committed a `chmod` that the survivor lacks, so it now closes the entries too.
Exempting a recovery whose survivors intersect every quorum was rejected: a restarted manager cannot tell its disk from an old copy, which is why such a group needs a recovery at all.

## Mixed releases

While reproducing a wrong `ready` in `manager list`, one manager of three was upgraded. It joined the group, and its first `put` stopped both others, which cannot apply a later format.
The Raft endpoints now name the catalog format, so the upgraded manager waits as `recovering` while the others serve.
