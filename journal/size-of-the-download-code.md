# The size of the download code

The packages for downloads, the change feed, subscriptions, listings, the name cache and the file service had 14,857 lines, and were to lose a fifth. They lost under 2%, fixes included.
`get`, `--follow`, `subscribe`, `--tar` and shards already share one pipeline, so what follows is what was left.

| Was | Is |
|---|---|
| Labels and the delivery log each digested a file's content, and retired copies a third way | One summary |
| Three maps of hidden names, and three recursive walks | One of each |
| Four callers locked and filled a set of missing extents | The set does that |
| Three page loops and a private `StatBatch` loop in the feed | One loop, and `listing.StatPaths` |
| Two filters for the names that a caller could list in the past | One |
| A flag for directories that were moved in, beside the log's record of the same | The record |

About 230 more lines were the headers of small files that joined their neighbours.

## What had to stay

These were judged by reading; none was removed and measured again.

| Candidate | Why it stays |
|---|---|
| Mapped writes | [19% and more](download-writes.md) for one large file on tmpfs |
| Labels beside the delivery log | The log works without extended attributes, and the labels without a shared file |
| Records of units beside records of files | The first outlive the user's deletion of a copy. The second say whether a local file is the user's |
| A plain `get` as a follower that does not wait | It resumes in place and leaves extra files alone, while a follower replaces an output as a whole. Both are documented |
| The batcher beside the read cache's queue | One writes each piece once and in any order. The other keeps segments for readers that wait |
| Streamed listings | They save a round trip for each page, and read one snapshot |
| Trials and refusals on a full disk | A quota does not show in the free space, and an output may need less than its size |
| The refusal of a listing in place by older managers | baed4339 ignores that field. Without the check, zarr would read fill values from an unfinished tree |

## `get --follow --shard`

It stays refused. `subscribe --shard` works because each shard has a directory of its own. The shards of a `get` fill one directory, and the last one proves that all have listed one version.
Followers have no last listing, and each repeats renames and retires copies at its own revision, so two would move the same directory twice. That needs an order among the hosts, which has no place
on a file system without locks. A directory for each shard would be `subscribe --shard` under another name.
