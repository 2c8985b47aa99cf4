# Telling an old version's files from the user's

Four wrong answers were left in [the records of deliveries](delivery-records.md). Each choice here was made by argument, except where a number is given.

## A version that changes no file

`get /runs/42/chk LOCAL` noticed another version only by a file that differed. One with other names, or with fewer, merged into the old one, and `get` exited 0.

| Option | Verdict |
|---|---|
| Refuse whenever LOCAL has extra entries and lacks some | Not built: `get /runs/42/chk .` must work in a directory that has other files |
| Compare the directory's modification time | Not built: a note of the user changes it too |
| A marker file in the copy | Not built: `diff -r`, `put` and the user's programs would see it |
| An attribute on each file | Not built: labels on every file cost 13% more CPU when they were tried |
| **One attribute on the copy, `user.depotfs.output`** | Chosen. It has the revision at which the output got its name, and its time, so neither a `chmod` nor a rename of the run counts as a new version |

A directory gets the label only if it has nothing but the output. One that had other entries stays an ordinary destination, or it would be refused for good after the next version.
A download with patterns does not advance the label, because it has not separated all of the old version. The first delivery of `get --follow` into LOCAL itself now makes the same check; it had none.

**Wrong at first:** the label of a read-only directory used the tree's unlocking, which restores the mode only of directories that the tree has written in. A follower's published output would have stayed writable.

## Another download's symlink

A symlink can have no attribute, so its label is on its directory. ext4 has room for some dozens in each; a symlink without one is only kept.

## Without extended attributes

Both cases stay open there, each with a test that is expected to fail.

| Option | Verdict |
|---|---|
| A hidden directory of logs, one for each download, while a follower runs | Not built. Without locks nobody can tell that its last follower was killed, so it would stay in the copy. Removing it at the first follower's end brings the defect back for the second |
| A modification time far before the ctime means a download | Not built: `cp -p` does the same, and the user's file would be lost |

## Partial files of a replaced version

Only the download of a name removed that name's partial files, so those of names that the new version lacks stayed. A `get` that changes a copy now removes the unlocked ones that belong to no name
of the output, and a follower those in the copy that it moves aside. Without locks, a running download that loses its file starts that file again.

## The bound on records

A subscription dropped its oldest records above 1,048,576, and then repeated those outputs after a rename or a restore.

| Option | Verdict |
|---|---|
| A revision for each directory, below which everything counts as delivered | Not built: it is the inference that the records replaced |
| Records on disk, with an index | Not built: it needs a store that works without locks and on a full disk |
| **No bound** | Chosen. 2,000,000 records with names of 14 characters took 94 bytes of heap each |
