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
