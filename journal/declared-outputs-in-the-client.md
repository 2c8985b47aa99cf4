# Declared outputs in the client

## The problem

A watch inferred outputs from digits, renames from inodes, and hosts from other uploads' timing. `bugs/executions-that-no-upload-can-tell-apart.md` lists
executions that look the same and need opposite results. The watch had 16 maps that a kill discarded, and 23 open bugs. `docs/outputs.md` has the rules that replace it.

## Design

An output is saved at a staged path, so comparing, sending and resuming are the same stages as for any file. Two things are new: reading signals from times, which makes
no request (`signals.go`), and a publish stage that walks the output again, compares it with the staged copy and seals it (`publish.go`). A watch and the last pass share both.

| Question | Options | Choice |
|---|---|---|
| Who sends a complete output | A small pass for each output; or the scanner, which makes its files ready at once | The scanner. Passes in sequence leave the link idle between outputs |
| After a restart | Stage everything again; or compare with the published output first | Compare first, and stage a file only once something differs. An unchanged output then costs no bytes |
| When a file was written | mtime; ctime; the earlier of both | The earlier. `chmod -R` moves the ctime of a killed job's files, and mtime can be set to anything |
| When the attempt began | When `main` runs; the fork, from `/proc` | The fork. A shell's next command can write before the Go runtime has started. Writes up to 20 ms before it count too |
| A file server's clock | Ignore it; create a probe file; set the root's atime and read its ctime | The last. It leaves no name in the tree |
| A kill while a directory is deleted | One hidden name; two | Two. With one, a restart cannot tell a whole directory that must go back from a remainder that must not |
| Removal against closing | Close first; remove first | Remove first, so that a lost copy can be saved again. Parts must close first, because publication waits for their success |
| Idle scans | One sweep of all directories; directories inside outputs share the small budget of files | The latter, so that no number of outputs delays the discovery of a new one |

## What was wrong at first

- A job that restarts from an earlier checkpoint writes the same bytes again. Its half-written state was staged, the whole one equalled the published output, and the
  staged copy ended as `.NAME.~incomplete~`. All 8 seeds of the guide's job chain showed it. Such a copy is now discarded.
- The rule that a new file with a removed file's bytes is another file, meant for logs, made a host restage a `Header` that another host had already removed. The output then failed as changed.
- A part that an earlier attempt left was sealed at success, on condition that no part was empty. It could still merge with another host's new part, or with a leftover of a third attempt.
  Now all parts must be leftovers of the attempt just before. A leftover is also not staged before the end, because it then blocked a new version even after the job had deleted it.
- Counting a leftover that still exists as an empty part published half an output, if one host wrote just before the watches began, or kept old mtimes. It now blocks the output,
  and a rename or marker during the attempt makes a part new.
- Taking any new ctime for such a rename published half an output after a `chmod -R` of the scratch directory. Counting only the ctime at which the watch first saw the inode
  still took a `chmod` before the first scan for a rename, and also the put-back of an interrupted removal. At that scan, `chmod 755 plt1` and `mv plt1.temp plt1` have left the
  same state: the same inode and mtimes, and a new ctime. The parent's mtime does not decide, since any other output changes it. Taking both for renames can publish half an output, and
  taking both for leftovers only leaves one incomplete, with its source. So a rename of old files now counts only if the watch sees it happen.
- A source that was put back as `plt1.~1~` matched `plt*`, and one host's part was published under that name. With `plt#` it was no output, and was saved file by file.
  The model test skipped such names. It is now an output of its own, and temporary if it is a part.
- A part took a sealed output that was no longer staged for a published one. If the close had left it incomplete, its removal found no copy, and the next pass tried to stage it again,
  which the catalog refused as new data: exit 1. The part now remembers what it sealed, names the source that it keeps, and succeeds.
- After its success a part could send nothing, so one dead depot failed its last check. Waiting for repair did not help: repair first waits W/8 for the depot. It may now send the same content again.
- A plain `put --include Header` replaced a published output by that one file. It is now refused.

## Figures

One 32-core machine under a load average of 60 to 130 from other work, so wall times are rough. Three sites for `put`, six for `bench/watch`.

| Measure | Result |
|---|---|
| Rename to follower, 1 MiB, `--min-age 30s`, 16 outputs | Median 0.48 s, worst 1.28 s |
| Idle watch, 10 and 5,000 published outputs of four files | 0.7% and 1.0% of a core |
| A file added to an old one of those 5,000 | Found after 18 to 48 s |
| `put` of 40,000 files of 1 KiB, three alternating runs | Before: 2.4, 4.4, 4.5 s wall and 6.9, 6.6, 5.8 s CPU. After: 2.9, 5.6, 3.9 s and 7.0, 6.8, 6.3 s |
| The same with `--atomic` | 6.4, 6.3, 6.4 s wall |
| `put` of four files of 100 MiB | Before: 0.53, 0.60, 0.85 s wall and 1.7, 1.6, 1.6 s CPU. After: 1.35, 0.58, 1.04 s and 1.6, 1.6, 1.5 s |

## Not done

A version is staged in full, even if it only extends the published one. With `--by-age`, a log that is closed and quiet between appends is therefore sent again each time.
A commit that publishes one file at its final path would let it keep its prefix.
