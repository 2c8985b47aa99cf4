# Downloading to unusual destinations

`get` failed where `cp -r` works, and on exFAT it let `t.dat` replace `T.dat` with exit code 0. These choices were made by reasoning and
checked on exFAT and bindfs; none was a matter of speed.

| Question | Rejected | Chosen |
|---|---|---|
| Do two names collide? | Inode numbers: FUSE invents one for each spelling. A table of file system types: ext4 folds case per directory, and a share hides its server | A generous fold finds similar names, and an experiment in a temporary subdirectory decides |
| Another download holds the partial file | Waiting for its lock: two downloads can wait for each other, and a suspended one blocks for ever | A partial file of one's own. The bytes are fetched twice |
| The file may be written but not replaced | An error, as in rsync | A copy in place of the complete, verified file, with a warning |
| Which zeros may be skipped? | All of them: a resumed or prefetched file may hold other bytes there | Those that read back as zeros |

A copy in place cannot be atomic, and the first version began with a truncation, so a full disk or an interrupt left a short file that looked valid.
Refusing by default, as rsync does, would be exact, but fails where `cp -r` works. A detached process that finishes the copy would survive a
SIGKILL, but not the end of a batch job or a power cut. Another user's file cannot be made unreadable meanwhile. So the space is checked first,
signals wait, and the file begins with a marker until its last write.

Two things were learned from the file systems. libfuse removes an open file by renaming it, so on a share without rename the partial file
can be removed only after it is closed. And the kernel clears a directory's setgid bit on any `chmod` that omits it, which is how project
directories lost their group.

## File systems without locks, and late errors

Downloads of one content shared one partial name, and checked its inode before the rename. Without locks, another download could publish that file and a third create
the name anew between the check and the rename, which then published a fifth of a file with exit 0. Of eight concurrent downloads, some also failed.

| Option | Verdict |
|---|---|
| Keep the shared name; rename it to a private one, check the inode, and rename again | Not built: two renames for every small file |
| Private names, and resume only by copying verified extents | Not built: resuming would need the space twice, although a full disk is the usual reason to resume |
| **Private random names. An abandoned file of the same content is taken over by a rename** | Chosen. It adds no system call to a new file. A lock only keeps a live file from being taken over. A download that has lost its file continues in a new one, from the extents that its descriptor still holds |

| Problem | Choice |
|---|---|
| NFS reports a lost write at `close`, also where `fsync` is missing | Every sync, and every successful command for its standard output, closes a duplicate descriptor. A real close would drop the lock |
| Lustre's write-back may set the time after `utimensat` | The time is compared before and after the sync, and set again only if it changed. Setting it after the sync would need a second sync for each file. It was simulated, not tested on Lustre |
| The access time was the source's modification time, so a purge of scratch selected new downloads | It is the present time |
| The copy in place, above, left neither version after a kill | It needs `--inplace`, which reverses the earlier choice. No order of writes makes it atomic |
| Downloaded symlinks were marked by an access time, which `tar` and some file systems lose | No mark: any symlink in LOCAL with a name from REMOTE needs `--follow-local-links` |
