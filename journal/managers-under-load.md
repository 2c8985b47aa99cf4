# Managers under load

## The problem

With 100 users on 40 sites and no fault, managers on busy cores had no leader for up to a minute, puts failed, and hundreds of depots went offline.
The audit also logged replicas as absent. Elections are a separate decision; this one covers everything around them.

`taskset -c 28-31 go run ./bench/catalog -sites 12 -depots 8 -scratch /dev/shm peak` reproduces it in half a minute: 5 managers, 96 depots, 20 writers
and 40 readers on four cores. Under `bench/wan -rtt 80ms -mbit 300`, one run of 19b02c2 took 107 s, logged 1,274 heartbeat timeouts, and failed a put with exit 7.

## What kept it going

The first guess was a hot spot. A profile of the managers had none: applying commands and TLS handshakes were 6% each, and the kernel's scheduler 23%.
The managers were short of turns on a core, and every timeout then made more work. These loops were found by reading the code beside the logs:

| Reaction to slowness | The load that it added | Now |
|---|---|---|
| A probe took over 0.6 s, so the call was duplicated | Up to five confirmations and five log entries for one request | A call is at one manager at a time. It moves only to one that answers twice as fast |
| A confirmation timed out | Its HTTP/1.1 connection closed, so the next needed a handshake | One HTTP/2 connection to each depot, and shared batches |
| A depot did not confirm within 1 s | The client stored the replica again, and the leader re-read and trimmed the surplus | The manager waits while the depot answers status requests |
| A commit refreshed every replica | An fsync at each depot of the file | It probes, and refreshes only a short lease |
| A heartbeat was 3 s late | Relays, probes, scans and copies for a healthy depot | Timeouts follow the heartbeats' delay, and their clock slows while many sites are overdue |
| A client's ping took 8 s | It closed the connection with every call on it | The kernel's timeout for unacknowledged data, which a busy process does not trigger |
| An election | The new leader started the audit of every depot | Eight more each second, under one rate for the cluster |

Three alternating runs on loopback. Other programs kept the machine's load average at 90 to 220, on the same cores too. The second column includes the new election
rules and the rewritten `put`. Log lines are summed over five managers.

| | 19b02c2 | 9bc326d |
|---|---|---|
| Last command, s | 28.9; 19.5; 36.4 | 17.3; 17.0; 18.9 |
| Slowest `ls`, s, with the start of its process | 11.5; 5.1; 9.6 | 4.9; 4.1; 5.7 |
| Managers' CPU, s | 42; 27; 56 | 19; 22; 22 |
| "leader changed" | 44; 34; 81 | 0; 0; 0 |
| "depot is offline" | 48; 7; 61 | 0; 0; 0 |

The changes of this page alone, under the old election rules (one run each, at different loads): 25.7 to 21.7 s, CPU 31 to 20 s, offline reports 14 to 0, leader
changes 41 to 20. The rows of the first table were not measured one by one.

## The absent replicas

A copy of 19b02c2 was made to look up each absent replica in a linearizable view. In the 107 s run it found 132. None was still listed, and each extent had three others.
They were the surplus of the third row above: trimmed and freed between the audit's scan and the depot's answer. A client's free and a lapsed lease, the other suspects, would have left them
listed. The audit now makes that lookup before it logs or counts an absence.

## Queues

`bench/catalog flood` has eight users create and stat directories, with all nodes on one core. Requests per second, one run each, at a load average of 30 to 50:

| In flight for each user | 64 | 192 or 256 | 576 or 768 |
|---|---|---|---|
| 19b02c2 | 2,161 | 842 | No leader for a minute |
| Fair queue before the log | 2,442 | 2,211 | 1,040 |
| A call stays at a manager that answers other calls | 1,783 | 2,003 | 1,455 |
| At most 256 streams on a connection | 1,755 | 2,190 | 2,124 |

The first row used an earlier count that included the start of each phase. That count also made every version look unfair, because each sender finished only one round.
A log line about giving up leadership was first read as the burst starving Raft, and the last row's commit says so. It also appears when a healthy cluster shuts down, so that is unproven.

In the last row, a user with four times the requests in flight got 604 a second, and the slowest other user 127. Each manager has its own queue, so a client that moves to an
idle manager gets a whole window; that is the likely cause. One queue at the leader would fix it, and was not built.

The backlog's limit at first also applied to a user who was alone. A put of 100,000 tiny files at 80 ms, on a quiet 32-core machine, took 12.9, 10.5 and 9.5 s with it,
and 10.0, 8.5 and 8.2 s with ten times the limit. With 16 batches in flight to each depot instead of 2 as well, it took 8.6, 8.4 and 8.3 s. A lone user now gets three times the limit.

Deleting the spacing of bulk commands was considered. A queue cannot replace it, because a request also waits for what is [already in the log](namespace.md). It now applies only to a lone series.

### Fairness, again

Two things were wrong with the last row. The benchmark alternated `mkdir` and `stat` in each sender, so first-in-first-out queues made waves of one kind, and a user's rate depended on
the wave that was counted. It now draws each request. And a client's probes waited behind its own calls for one of the 256 streams, while each waiting call ran its own search for a
better manager. A client now has 224 calls in flight, and the rest wait with no timer. The two changes were not measured apart.

Three alternating runs, nodes on one core and clients elsewhere, at a load average of 90 to 175. Cells are requests per second, with the first and the slowest other user.

| In flight | e049561 | 19b02c2, with its own client |
|---|---|---|
| 64 | 1,714 (523, 164); 1,614 (455, 150); 1,616 (435, 156) | 2,093 (778, 175); 3,076 (1,233, 256); 2,313 (968, 181) |
| 192 | 1,480 (185, 182); 1,684 (1,124, 74); 1,566 (197, 191) | 1,738 (464, 130); 2,258 (807, 155); 1,560 (600, 112) |
| 576 | 1,511 (200, 182); 1,716 (1,034, 93); 1,857 (160, 97) | 524 (227, 26); 927 (395, 59); 488 (174, 11) |

The shares are equal in half of the overloaded phases. In the others a client probably moved to another manager after a pause of the shared core; traces of two other runs showed such moves. Users at
five managers confirm that the queues are not fair across managers. An option that was only considered: a command says that it has waited, so that every manager learns the fair rate from the log and holds its own users to it.
The peak is a quarter below that of 19b02c2, which was not profiled.

### A put that timed out in a queue

The run with 10 million files below failed again, at 7.3 million on six shared cores, with one leader throughout and no offline depot. The first guess was something that grows with the catalog.
But an empty catalog gives the same error after 150 s, on one core beside ten busy loops. Six uploads keep up to 60,000 files queued, and a call's timeout counted its time in that queue.

| Option | Verdict |
|---|---|
| A reply to an earlier call of the same client counts as progress | Not built. A client's batches are adjacent in the queue, so its first one still waits for all of the others' |
| The manager sends `102 Processing` while its queue moves | Not built. It is exact, but writes to the response from inside the catalog |
| **A large request waits up to ten timeouts longer, while its manager completes reads** | The starved run was still saving when it was stopped after 420 s, in its first term |

## Interrupted uploads

`BenchmarkPutBesideInterruptedUploads`, ms for one put with none, and with 3,000:

| Version | None | 3,000 |
|---|---|---|
| 19b02c2 | 0.29 | 10.9 |
| Uploads kept decoded, and the interrupted ones apart, sorted by root | 0.26 | 3.75 |
| A directory's mark counts spill into rows (the catalog had gained its digest meanwhile) | 0.49 | 0.53 |

The scans were only two thirds of it: each directory above an interrupted upload also held a count for it. Packing the counts would have changed the bytes that a replayed command writes, and so the digest.
The tick of the catalog's clock and a follower's poll still visit every upload.

## Memory

`go run ./bench/scale storm -files 1000000 -duration 40s` on tmpfs, built without cgo: 5 million allocations on 1,000 depots, on a quiet 32-core machine, three alternating runs.
A manager peaked at 1,442, 1,440 and 1,444 MiB in 19b02c2, and at 1,082, 1,073 and 1,075 MiB in 4a63b2a, whose soft limit is 1,088 MiB instead of 1,792.
Loading took 46 to 48 s, and then 57 to 59 s. The limit, the queue and the digest may each cause that; they were not separated.

### 50 million allocations

The fear was that the collector would thrash under the lower limit. One run each of ad0e7e9, without cgo, on tmpfs, at nice 19 on a machine that also ran builds and tests. 19b02c2 was not run beside them.

| `go run ./bench/scale catalog` | Outcome |
|---|---|
| `-files 1000000 -duration 40s`, 20 cores, `GODEBUG=gctrace=1` | 50 million allocations after 571 s, with a peak of 1,133 MiB. The leader was paused for 10 s after 40 million, and replaced in 1.9 s. No lease lapsed, and no replica was missing |
| 10 million files, four cores | 2 million files after 693 s. **After about 3.7 million, a put failed because no manager answered within 60 s.** The benchmark deleted its logs; [a timeout in the queue](#a-put-that-timed-out-in-a-queue) gives the same error |

In the first run, the live heap reached 600 MB at about 30 million allocations and then varied from 530 to 820 MB. The collector ran about once a second, and had used 5 to 6% of the 20 cores for each manager
by the end. So it does not thrash, but the margin is small: it aims at a heap of 900 MB. Pebble's caches and memtables, which are on the Go heap without cgo, were 483 of the 716 MB in one profile.
A block cache smaller than 384 MiB would widen the margin, and is untried. Each 10 million allocations took longer (51, 61, 87, 133 and 239 s), while the machine's load average rose from 14 to 207.
The two causes were not separated. Over half of the 1,000 depots got no allocation, and the fullest got 1.6 million.
That is the [design of placement](late-binding.md): all clients use one depot of each site for ten minutes, unless it fills or saturates. Allocations of 64 bytes do neither, so this benchmark no longer spreads renewal over the pool.

A run of e049561 with `-files 1000000 -depots 200`, on eight cores at a load average of 80 to 210, was stopped for lack of time at 43 million allocations. The managers had peaked at 1,114 to 1,123 MiB,
through a 10 s pause of the leader at 40 million. No put failed. In one profile at 23 million, sweeps of the ten-minute leases took 27% of the leader's CPU, compactions 19% and applying 12%.

Saving in `storm`, with 2 million allocations, took 53, 46 and 46 s in e049561, and 63, 67 and 40 s in 19b02c2, alternating at a load average of 50 to 185. The managers used 368, 334 and 320 CPU seconds,
against 363, 373 and 305. So the slowdown above does not show at this size and load; an idle machine was not available.

### Beside 19b02c2, on an idle machine

One run each of `go run ./bench/scale catalog -files 1000000 -duration 40s`, on 32 idle cores and tmpfs, without cgo. The leader got SIGSTOP for 10 s at 40 million allocations.
Each version ran its own benchmark, whose workload is the same but whose client library is not. The new one cannot drive 19b02c2, which rejects its catalog format and its `put` command.

| | 19b02c2 | 7eebd04 |
|---|---|---|
| Highest peak of a manager before the pause; at the end, MiB | 1,415; 1,813 | 1,106; 1,112 |
| Seconds for each 10 million allocations | 47, 48, 48, 47, 128 | 49, 51, 54, 54, 51 |
| Raft term before the pause; at the end | 3; 30 | 3; 4 |
| Final check of leases and replicas | Unfinished at the run's timeout of 590 s | No lapsed lease or missing replica |

So until the pause, loading is 9% slower than in 19b02c2, and the earlier slowdown with size does not show on an idle machine.

## A client that outlives its managers

A watch or subscriber stalled once all three of its first managers had been replaced, because it read their list only at its start. Each reply now names the members, and a client
that makes no calls asks every 10 s. It drops none, since a reply may be outdated. An end-to-end test replaces all three under a subscriber; the cost of the headers has not been measured.
The first version saved the list even if a later `login` had pointed the configuration at another cluster.
