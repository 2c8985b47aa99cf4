# The version of a local copy

Ten reproduced bugs mixed two versions of an output in its local copy, or moved the user's files out of an unchanged one. A plain `get` judged by differing files and a label,
a follower by inode numbers, `--partial` by the catalog, and the last shard by a hash of its listing.

**Decision.** The label on the copy's directory decides for all of them. It names the revision at which the output got its name, and its time, or a staging directory. Differing files count only if there is no label.
Shards overrule it for a directory that is newer than the first of their listings, because a slow one can write after another has set the label.

| Where to keep it without extended attributes | Result |
|---|---|
| Nowhere: take every extra entry for another version's | Not built. Each repeated `get` on NFSv3 would move the user's files, or exit 6 |
| In the user's cache directory | Not built. It does not follow the copy, and other users and hosts do not see it |
| A hidden file beside the copy | Not built. It outlives a copy that `--exec` deletes, and LOCAL itself has no place for it |
| A hidden file in the copy | Built first. Its write can be torn, and whatever reads all files of a checkpoint sees it |
| The name of an empty, hidden directory in the copy | Chosen. `mkdir` is atomic, and two labels after a race read as a third version |

For concurrent followers, repeating a rename that lost a race was not enough: three followers left a duplicate in `NAME.~VERSION~` in the first run of the test. They now also lock the directories.

Files still have labels only in extended attributes, so without those a follower keeps another download's version of a file as if it were the user's.
