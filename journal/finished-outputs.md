# Whole trees, finished outputs and the removal of sources

In 19b02c2, `put --remove-source` could delete the only copy of a file and exit 0, an unrelated `put` made half a run read as whole, and a
watch tore up outputs that were renamed into place. The causes were alike: `put` had four routes, and each decided from what it remembered.
Now every entry passes one pipeline (scan, compare, declare, send, remove), and each of three questions has one answer.

## Is the tree whole?

| Option | Verdict |
|---|---|
| Let only an upload of the same source clear a mark | Not built. An empty scratch at the same path is the same source, and a colleague could not complete a run |
| Store a count for each directory | Not built. Any other file would count as a missing one |
| Store lists of names in chunks, and check them when another upload completes | Not built. It is the cheapest for the writer, but that check is unbounded, and a `chmod` looks like a save |
| One row for each missing name | Chosen. It costs two writes and a read for each file. The catalog then clears marks by itself, which deleted the client's directory tracker |

Waiting for all declarations before the first commit would cost nine requests in a row for 100,000 files. So a parent also declares its
subdirectories, and a commit waits only for its own directory. A put of a directory with one file took 1.26 s at 80 ms, against 1.35 s before.

Read literally, "only an unfiltered put finishes a run" leaves a chain of jobs with `--exclude '*.tmp'` unfinished for ever. A put with the same
patterns therefore counts too. A watch that was killed under 10 s ago still counts as active, so the next job's completion takes effect only if
no heartbeat follows, and that job waits for the verdict.

That departure is safe because such a put yields what the first would have yielded had it succeeded, and a successful filtered put reads as whole anyway.
It ends only "more is to come": missing names stay, and it never ends an unfiltered run. The literal rule would have users finish each chain with
`uploads abort`, which also accepts half outputs.

### Outputs whose source is lost

Declared names cannot cover what a simulation writes after its watch is killed. If the scratch space then went too, the next job's success made the part whole.

| Option | Verdict |
|---|---|
| Declare `./`, "the rest", in each open output | Not built. Any walk would confirm it, even that of an empty directory left by a purge, or of another host's part |
| Confirm it only after listing the remote directory | Not built. With two hosts, neither has all the files |
| Declare `./NAME` beside each file | Chosen. Only a walk that finds NAME confirms it, so it needs no state in the client. It doubles the rows of an open output |

The price: a job that is killed on a scratch disk of its own leaves its open directory outputs unfinished, even if all was saved, until a later job rewrites them
or their owner decides.

**Wrong guess:** that a watch that is told of a crash leaves no such doubt, because it walks the tree first. All that the simulation wrote is then saved, but that
is half a checkpoint, and the next completion made it whole. The last pass of a failed run now declares `./NAME` as any other step of a watch does.

`./b.tmp` could never be confirmed once the next job had renamed the file. The catalog has no identity for an unsaved file, and sending all missing names to
the client is unbounded. So `./NAME` uses the final name, and a watch declares no temporary name as missing: its directory is open anyway. Only a bare suffix counts
as temporary, since `temp_0001` and `data.part3` are real outputs. Other renames of saved files are found by identity, as those of directories are.

A vanished file used to be withdrawn at once, so an output that was deleted mid-upload read as whole. Withdrawing only when the output closes would leave every
temporary file missing after a kill. So the decision comes a second later: the names stay if the output is gone, empty or was finished, and the catalog has only a part.
A deletion that took longer than that second still read as whole, because its first files passed for temporary ones. The watch now remembers, until an output
closes, that it has lost an unsaved file, and closes none within `--min-age` of a deletion in it. A run that succeeds in the middle of the deletion is still not caught.

## Is this output finished?

The rule is in package `outputs`, which sees only the files' timestamps. With the scanner's clock, a late scan would turn the file of a slow
rank into the next output. Going through real layouts added these cases, each of which keeps more:

| Layout | Problem | Answer |
|---|---|---|
| `restart.h5` | The 5 made it an output, finished by its rename | The digit of a format does not count |
| A job restarts from an earlier checkpoint | Rewriting `plt18` while `plt19` exists kept the series for ever; a new `plt17` finished the half-written `plt19` | An inherited output may be rewritten, and only a higher number finishes it |
| Ranks that take longer than `--min-age` to start | One checkpoint became two steps, and `--keep-last` kept half | A step with no pause before the oldest kept one stays too |
| Ranks that each rename their file | The first rename made the new checkpoint the one to keep | A renamed step counts once it is as large as the one before |
| `diags/diag1/` of openPMD | It is one output, so nothing is freed | Not solved. `--by-age` covers it |

A scratch disk that fills within one `--min-age` is never freed by this rule, because no later output can appear. `bench/watch -limit` writes like
that, and now uses `--by-age`.

Renames are inferred, since polling sees none. The first idea, the inode number, is wrong: ext4 gives the number of a deleted `chk1` to `chk2` at once.
A file with the same inode, size and mtime is safe evidence, but misses a writer that renames right after its last write. So a name that has only
lost a word, as `plt10.temp` has, counts too.

That second rule took `rm -r chk.bak; mkdir chk` for a rename, and so for a finished output. The inode's birth time now decides. Where there is none, as for
a rename that no watch saw, the lost word must be one like `tmp`. **Wrong guess:** that containing such a word is enough; the model found `plt8.temp.bak`.

Two hosts that each renamed their part of `plt1.temp` displaced each other's files. Refusing the rename while another upload is active broke job chains, since a killed
job counts as active for 10 s. Now a directory is replaced only if all its files are known to be from this source, and is otherwise merged, as by any `put`.
That left the files of an earlier job's `chk5` in the next job's. Merging only into an unfinished directory would lose the part of a fast host, which is finished
before a slow one begins. So a directory is also merged if it has changed since the `put` began. A host that starts after another has finished counts as a later job.

A first version declared each new file of any output that it had compared. A job that fetched its checkpoint into the watched directory would
thereby have reopened it. Now only an output that has a mark gets such early declarations.

## May this source go?

The remove stage is given only a path and a version. It compares them again, has the depots check the replicas, and gets a receipt, which is also what
marks the file as an only copy. The catalog moves an only copy aside in the command that would replace it, which deleted the client's
conditional commits and their retries.

| Mechanism of 19b02c2 | Now |
|---|---|
| Truncating a file and keeping its inode, for unseen writers | Deleted. It killed readers with SIGBUS, and a finished output has no writer |
| A byte budget for logs that stay | Deleted. A log is no output |
| A quarantine directory | A rename in the same directory, which needs no inode or block. If that fails for lack of space, the file is unlinked where it is |
| Checking again after the rename | Kept. Without a watch, or with `--by-age`, a writer may still reopen the file |

Without a watch, nothing says that writers on other hosts have ended. No method frees the space, spares mapped readers and keeps later writes all at once.
So on a shared file system a plain `put` waits until a file is 30 s old, and keeps it if it changes. A writer with no lock that pauses for longer is still not seen.

## The guide's recipes under faults

`TestGuideDeliversARunUnderFaults` runs four jobs, three subscribers and the notebook at 80 ms, with one site down most of the time. Two of its first four
seeds ended with a run that stayed unfinished, although all its files were saved. The model had found neither, since it has no outages.

| Cause | Fix |
|---|---|
| A site was down, so a fetched checkpoint was sent again before its removal. That declared its files as missing, and the job was killed with its disk | Only a file whose content the catalog lacks is missing |
| A job rewrote and renamed `plt7.temp` between the watch's search for earlier renames and its first scan. The last pass then merged the killed job's leftover into the finished `plt7` | The search follows the scan, and is repeated when a leftover's final name appears |

A third cause came with more seeds: an output that had been renamed into place was not closed while a site was down, because one replica was unconfirmed.

On df16bda, 12 seeds passed with `--min-age 1s`, on a host with a load of about 100. On 48226d1, four passed with the default 30 s, in about 20 minutes each,
with 93 to 122 sites and 329 to 423 subscribers killed in each.

### Leftovers, and several hosts

An independent check then rewrote outputs with other file names, and failed one of two hosts.

| Problem | Options | Chosen |
|---|---|---|
| A job rewrites `plt2.temp` with fewer files, so `./x` is never confirmed | Make each closed output equal to its source: it would delete what an earlier job saved in a zarr store or `diag1/`. Drop the names at the rename: the stale files stay | A watch moves a leftover `NAME.temp` to the trash once its source shares no file version with it. Outputs that are written in place stay unfinished |
| A leftover `chk1.temp` replaced the finished `chk1`, of which the job had fetched a copy | | A name is no proof where something would be displaced. It takes a saved file with the same identity |
| A job is killed after the rename, before the last file is saved, and the next writes other names | Merge into any unfinished directory, as at first: 8 of 17 random chains with new scratch disks stayed unfinished | Merge only while an upload is running in it. A host that stopped before this one began is taken for an earlier job |
| One host's success closed the run of another that had failed meanwhile | Compare times in the catalog: an upload record has no time of resumption | The watch compares each upload's last request with what it was at the start. Both are catalog times, so no clock matters |

## Speed and memory

`bench/trees` with 100,000 files of 1 KiB from tmpfs at 80 ms, on 32 otherwise idle cores, without cgo. Each series alternated with 19b02c2. Seconds:

| Build | `put` | 19b02c2 | `put` again | 19b02c2 |
|---|---|---|---|---|
| e401550 | 9.3, 10.7, 10.3 | 9.8, 9.5, 9.5 | 3.4, 3.4, 3.3 | 3.6, 3.5, 3.4 |
| 86d0d22 | 9.3, 8.9, 10.5 | 9.4, 9.4, 10.1 | 3.9, 3.3, 3.8 | 3.5, 3.5, 3.5 |

**Wrong guess:** that the missing names would cost a tenth of the time to apply a file. A profile showed 1.3 of 4.3 s, because the catalog's digest
read each row again before both writes. The second build looks each name up once. It also has a longer log backlog for a lone user, and the two were not
measured apart. The goals of 8 and 3 s are missed.

`put` of a tmpfs file of 900,000 extents peaked at 310 MiB, against 837, in one run each. Only the digests of registered extents are now kept for the second read.

## Size

The aim was less source, and it was missed: `upload` without `replicate` grew from 6,800 to 7,900 lines. The output rule, renames, declarations and
the checks at the end of a run are larger than what they replace. Three optimizations remain that could go, at a price: the completion that rides on the
last commit (two round trips), the open that skips the lookup (two more), and the MD5 of a small file from the upload's own read (one more read).

## The model

`test/e2e/watch_model_test.go` draws writes, pauses, renames, kills, crashes, purges and other users' puts. It passed 48 seeds (`-run-seeds 48`). On 19b02c2 all of
12 seeds failed within about a second, each because a file that the simulation still needed was deleted, so it never got as far as that release's other faults.

It now also draws lost scratch space, deleted outputs, deleted backups, filters, a second host and runs without removal, and goes on after a wrong answer.
On fc3fe49, all six seeds with one host found parts that read as whole, and two found the reused inode. On 19b02c2, both seeds with one host and no removal found
such parts, and one found a crashed run that reads as finished.

With crashes onto a new scratch disk, unrelated puts of a directory, slow deletions, rewritten outputs and renames of files after a kill, 3 of 36 seeds found one
more fault at a load of 80: a commit that follows another host's rename creates its directory again as private, and the merge then closed the file for good.
72 seeds passed after that fix.
