# Running 1,000 nodes on one machine

## Problem

Tests and benchmarks need up to 1,000 real depot processes, ready in 30 s and under 16 MiB each when idle. Many clusters share a
machine, nodes are killed from outside, and a restarted node must get its port back.

## Start-up

`cluster up` uses the real set-up path: `init`, then one token and one enrollment per node through Raft, 64 at a time. Issuing
certificates directly would skip 2,000 commands, but the real path met the target on its first run, so no shortcut was built.

Measured on a shared 32-core machine at a load average of 45 to 68, with data on disk. Memory is `RssAnon` 5 s after `up`.

| Depots | GOMAXPROCS | `up`, three runs | Mean memory per depot | Threads per depot |
|---|---|---|---|---|
| 1,000 | 2 | 8.7, 8.0, 7.9 s | 4.3 MiB | 7.2 |
| 250 | 2 | 2.9, 3.7, 2.9 s | 4.4 MiB | 7.3 |
| 250 | 32 | 3.7, 4.0, 4.1 s | 7.3 MiB | 16.5 |

The 250-depot runs alternated. Limiting GOMAXPROCS is not needed for the memory target. It matters for threads: at 16.5 each,
1,000 depots would use half of a `pid_max` of 32,768. The limit is 16 times a fair share of the cores, so a cluster of up to 16
nodes is not limited at all.

## Ten lease periods on 600 depots

    go test ./test/e2e -run 600Depots -long -v

One run on the same machine, with data on tmpfs: 40 sites of 15 depots, and leases of 20 s. The Go installation (15,036 files,
222 MiB) and a file of just over 4 GiB were downloaded exactly, 200 s after they were saved. No lease lapsed, and the least lease
left in `status`, polled about once a second, was 13.0 s.

## Other decisions, which were reasoned and not measured

- **Liveness is a POSIX record lock, not a PID file.** With 1,000 processes PIDs are reused quickly, and `down` must never signal a
  stranger. `F_GETLK` returns the holder's PID. A second locked byte means "serving", so `start` needs no network and works on a
  site that a firewall has cut off.
- **`start` right after SIGKILL.** The exiting process still holds its lock, and would pass for a running node. `start` waits for
  a reply, the release of the lock, or 3 s.
- **Ports** come from below the ephemeral range in blocks of 32, reserved by symbolic links. Probing alone would let one cluster
  take the port of another's killed node. One loopback address per cluster would not work on macOS or with a topology's addresses.
- **Orphans.** Test and demo nodes read a pipe from their parent and stop at end of file. `PR_SET_PDEATHSIG` follows the spawning
  thread, not the process, and exists only on Linux.
