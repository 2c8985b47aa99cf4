# One rule for permissions, and a trash that frees only what is needed

## Problem

In 19b02c2, live entries, pending files, the trash and the reports each had a check of their own. Private files became readable when
their directory was moved during a put, restored in part, or saved again after `chmod`. A former member of a group could restore and purge
its files. The tree model passed throughout, because it predicted the same wrong modes as the catalog.

## The test

`exposureModel` predicts nothing. It remembers the chain of directories that last protected each content, and checks after each random command
that no user has gained access, and that emptying the trash destroyed nothing out of the user's reach. On 19b02c2, its 8 seeds of 250 commands found:

| Violation | After | Distinct cases |
|---|---|---|
| A user may read more | a put of a tree | 56 |
| | a move | 11 |
| | a put of a file | 9 |
| | a removal during a put | 6 |
| | a restore | 6 |
| A hidden name is listed | chmod | 12 |
| Another user's file is destroyed | emptying the trash | 5 |

At first it missed the last row: a purged tree keeps its contents until the collector runs. Now 100 seeds find no violation.

## Options

| Question | Option | Result |
|---|---|---|
| What protects an item of the trash? | The live directories at its former path | Not built: whoever reuses the path could lock the owner out |
| | Its ancestors as recorded at removal, with today's group members | Chosen. Entries point to their parents, so one function serves both |
| A move out of a private directory | As in POSIX | It opens data without `chmod` |
| | Refuse it | Not built: it would stop every script that stages privately |
| | Narrow the moved entry's own mode | Chosen. One row, visible in `ls -l`, and one `chmod` undoes it |
| A put after `chmod` | Store the bits that `chmod` cleared | Not built: catalogs that exist have no such record, and would leak once more |
| | A put never adds bits for the group or others | Built first. A local `chmod a+r` no longer reached a saved file, and a watch kept for good the mode 700 that a directory had while it was being filled |
| | The same, except for a chmod of the source: one local path, and the same upload or modification time | Chosen. Each entry records whether it still has its source's mode. Older catalogs have no such record, so they stay closed |
| A directory leaves during a put | Abort the put | Not built: standard input cannot be read again |
| | Record the ancestors when the upload opens | Built first, and wrong. The model found in 26 steps that a `chmod` after the opening was lost |
| | Record them when the directory leaves, and keep a tombstone for writers that have no upload there yet | Chosen |
| How long a tombstone lasts | Two periods of the trash's retention | Built first. A private directory returned with mode 1777 after that time, or as soon as its removed parent was collected |
| | For ever | Not built: S3 clients remove any number of distinct directories |
| | The newest two million, with the private directories of purged trees | Chosen. Each write deletes at most one. They also record purged items, so a restore knows that it is partial |
| A tree that S3 deleted file by file | One command that gathers the items | Not built: its cost has no bound |
| | The client restores the items that were removed after the last of them was saved | Chosen. They all existed at one moment, so two runs at one path never mix. It is not atomic |

## Purging for space

The purger asked for a number of bytes, oldest first, and four times as many whenever the shortage remained. One pin that could not fit thus
emptied the whole trash. Now it reads where each item's replicas are, and names the items that lessen a shortage. Bytes in flight were counted as
both used and reserved. Unlisted bytes on a depot now count toward the reservations, until too few sites can take an extent: they may be orphans.

## Depth

`go test ./internal/manager/catalog -run '^$' -bench DeepTree -benchtime 1x` takes one file below 1,900 directories through its life, on a
catalog in memory. One run of each, on a shared machine with 32 cores:

| Command | 19b02c2, ms | Now, ms |
|---|---|---|
| Save the file and 1,900 directories | 8,369 | 258 |
| Close the upload | 2,329 | 261 |
| `chmod -R`, one batch | 122 | 19 |
| Restore the file | 5,189 | 81 |
| Purge, one batch | 965 | 59 |

Four changes, which were not timed apart: summaries are propagated once for each directory instead of level by level, a directory's path is cached, a
change of mode updates the cached entry instead of clearing the cache, and a restore no longer looks each ancestor up from the top. A general budget of
rows for each transaction was rejected, since a refused batch of the collector would be proposed for ever.
