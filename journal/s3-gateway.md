# The S3 gateway

## A library or our own

The gateway must keep no state and verify every body before it commits. It also shares its binary with the depot, of which one
machine runs 1,000. Each candidate was linked into an otherwise empty HTTP program (`GODEBUG=inittrace=1`, one run).

| Candidate | Binary | Allocated by init | Verdict |
|---|---|---|---|
| None | 8.29 MB | 41 kB | |
| gofakes3 1.2.0 | 9.37 MB | 81 kB | Its README rules out production use, and its uploader keeps parts in memory |
| aws-sdk-go-v2 1.49.0, v4 signer | 8.45 MB | 52 kB | It leaves `User-Agent`, `Expect` and `Transfer-Encoding` out of a signature, so it cannot recompute one that covers them |
| versitygw | | | Not tried: no version was available to pin |

We expected init cost to decide, and it was negligible for both. Fit decided. The SDK's signer is a test dependency instead: it signs
the end-to-end tests, and a differential fuzz test compares it with our verifier. That test failed on its second seed, because we
sorted query parameters before encoding them, as `url.Values.Encode` does.

## Multipart uploads without state

Parts are saved files with a retention, and Complete is one `Concatenate`. Reading that command showed two traps:

- The result took the policy of the first part, retention included. Every multipart object would have been deleted after 7 days.
  `Concatenate` now clears it, and a test checks that.
- It accepts 131,072 extents, which is 512 GiB at the automatic 4 MiB, and the client would learn that only at Complete. Parts beyond
  the first 64 GiB now have larger extents. That this reaches 5 TiB is checked by arithmetic, not by an upload.

The upload's record is an empty file and the first source of the concatenation, so an upload ends in the change that creates its object.

## Directories

Treating every empty directory as a marker would need no new catalog operation, but `a/` would leave the listing when `a/b` arrives. So
a marker is metadata on the directory, which needed `SetDirectoryMetadata`. Pruning after a delete is conditional on the directory's
version, so it cannot remove a marker that was written meanwhile. The catalog sorts a directory as if it ended in `/`, which is S3's
order: 400 random listings matched the definition at the first attempt.

Only PutObject had its commit require the bucket. CompleteMultipartUpload and marker writes looked it up first, so one that raced with
DeleteBucket succeeded and created the bucket again; removing a marker could do the same. CopyObject lost that race with the wrong error
code. Every write now names a required directory. UploadPart writes outside the bucket, and was never affected.

`rclone sync` uploaded again every file of a tree that `depotfs put` had saved: no MD5, and `Last-Modified` has whole seconds.
Such files now report `x-amz-meta-mtime`.

With `--timeout` at 60 s, a refusal took as long as the AWS clients' read timeout. The gateway's default is 30 s.

## Small objects

The first comparison (s5cmd, 5,000 x 64 KiB, tmpfs, 32 cores) had us at 2,731 puts and 4,308 gets a second, against SeaweedFS's 3,232
and 5,091. The gateway's own profile was flat. Managers and depots each used over twice its CPU time on puts: objects arrive one by
one, so batching that only takes what has already queued gave each its own lookup and chain transfer. Three changes wait a few
milliseconds, and only when other requests are in flight. Median (range) of three runs:

| Variant | Puts/s | CPU s/GB | Gets/s | CPU s/GB |
|---|---|---|---|---|
| None | 2,317 (2,086-2,331) | 114.0 | 3,820 (3,668-4,183) | 54.6 |
| Only `StatBatch`, 2 ms window | 2,636 (2,498-2,743) | 104.7 | 4,325 (4,245-4,368) | 40.8 |
| Only small transfers 2 ms apart | 2,558 (2,445-2,607) | 100.5 | 3,994 (3,978-4,084) | 54.5 |
| Only commits 4 ms apart | 2,686 (2,478-2,787) | 105.0 | 4,433 (4,163-4,460) | 52.6 |
| **All three** | 3,358 (3,308-3,552) | 75.9 | 4,685 (4,614-4,802) | 38.9 |
| All, with doubled delays | 3,333 (3,327-3,335) | 73.6 | 4,383 (4,307-4,466) | 38.2 |
| All, with GOGC=400 in the gateway | 3,570 (3,309-3,576) | 74.0 | 4,863 (4,795-5,077) | 38.7 |

The variants ran one after another, not alternately, and the host drifted: pacing commits cannot affect gets, yet that row's gets are 16%
above the first. So the CPU columns are the better evidence for each single change. GOGC=400 is within that drift and would multiply
the memory of large transfers, so it was not adopted.

## The remaining gap to SeaweedFS

Small gets still trailed by 9 to 14%, small puts to disk by 8%, and one of three large puts to disk ran at 198 MB/s instead of about
600. Unless stated, the figures below are from an 8-core virtual machine, which the small files saturate. Variants alternated. The
ranges overlap, because the host's speed drifted by about 20%.

### The slow large put

SeaweedFS answers without syncing, and the benchmark started our next put while the kernel was still writing its data. Puts of 1 GiB:

| depotfs put | Dirty pages before, MiB | Written to disk meanwhile, MiB | Time, s |
|---|---|---|---|
| Alone, 4 runs | 1-4 | 3,090-3,095 | 3.5-3.8 |
| Directly after SeaweedFS's put, 3 runs | 1,945-2,186 | 4,555-4,963 | 6.2-6.6 |
| After a `sync`, 3 runs | 0 | 3,090-3,093 | 3.7-4.0 |

The gateway sent 1,025 or 1,026 MiB every time, so the guess that slow syncs caused repeated transfers was wrong. `bench/deliver` now
syncs after each put of a comparison, and reports that time separately. This reproduces a factor of 1.8; that it explains all of the
original factor of 3 is an inference.

### Small gets

Against a server that returns constant bytes, s5cmd takes 1.27 s for 5,000 gets, against 2.14 s with SeaweedFS and 2.57 s with the
gateway. It opens 2,800 to 3,400 connections with each of them, so connection set-up is not the difference. Three costs were ours:

- s5cmd's workers go idle while it fetches each listing page. Ours asked the catalog for 1,001 entries, but directories are not keys, so
  a page with a subdirectory fetched a second 1,001. A page took 39 ms, against SeaweedFS's 23.
- The managers used 3 of our 9 CPU seconds, and under a fifth of that in request handlers. Each lookup request is a read index round.
- With its small live heap, the gateway's CPU time fell by a tenth when it collected garbage less often.

Each row has its own control. Median (range) of 7 runs of 5,000 gets:

| Change | Before, ms | After, ms | Other effect | Kept |
|---|---|---|---|---|
| 64 extra entries per catalog page | 2,371 (2,074-2,530) | 2,313 (1,758-2,377) | Page 39 to 26 ms | Yes |
| List without reading content records | 2,371 (2,074-2,530) | 2,328 (2,155-2,604) | Page still 39 ms; 26 to 24 ms with the row above | No: too little for a protocol option |
| Lookup window equal to the last request's latency, 2 to 8 ms | 2,537 (2,143-2,600) | 2,349 (1,995-2,492) | Managers 3.31 to 2.45 CPU s | Yes |
| No unbatched lookups for 20 ms after a batch | 2,537 (2,143-2,600) | 2,404 (2,186-2,745) | Adds nothing to the row above | No |
| 64 MiB heap ballast | 2,038 (1,745-2,137) | 1,881 (1,679-2,003) | Gateway 3.78 to 3.35 CPU s, but s5cmd's also fell by 8% | Yes |
| GOGC=400 | 2,395 (2,118-2,494) | 2,240 (1,967-2,331) | Gateway 4.25 to 3.75 CPU s | No: multiplies memory |
| Header and body in one `write` | 2,395 (2,118-2,494) | 2,242 (2,123-2,454) | Another series of 3: 2,106 and 2,102 ms | No: not reproduced |

The wider window delays a batched lookup by up to 6 ms more, and only when lookups already take that long.
With the ballast, peak memory for the small files is 183 MiB; it was 111 MiB on the 32-core machine.

### Small puts

Nothing helped. On disk, 5,000 puts took 6.4 s (5.6-7.2). The medians of three runs were between 5.9 and 6.7 s with one session for all
directories, with wider lookup windows, and with commits 10 ms and transfers 5 ms apart. We expected most from growing a session's
reservation by 16 MiB instead of 1 MiB, since its streams wait for each growth: 6.8 s against 6.3 s (5 runs), and 129 against 133 files/s
at 80 ms between sites (3 runs).

### Result on 32 cores

Depots on disk; files/s, as the medians of three rounds of three runs. The rows of each pair alternated.

| System | Puts | Gets |
|---|---|---|
| Before (80f7946) | 2,386, 2,891, 2,879 | 4,032, 4,445, 4,619 |
| After (7e543ca) | 2,686, 2,858, 2,837 | 4,353, 4,887, 4,689 |
| After, in turns with SeaweedFS | 2,579, 2,951, 3,055 | 4,741, 4,898, 5,006 |
| SeaweedFS | 2,841, 2,991, 3,213 | 4,704, 5,349, 5,571 |

Gets gained 2 to 10%, and still trail by 8% at the median, with less CPU time; the cause of that remainder is not established. Puts are
unchanged. SeaweedFS's take about 1.7 s and leave 0.42 s of syncing, ours 0.01 s, which is more than the gap.

## Tracing the requests

A throwaway build timed about 40 functions in the gateway, the managers and the depots. Unless stated, figures are milliseconds for
5,000 x 64 KiB with 128 workers on 32 cores, as the median (range) of alternating runs.

| Request, on 16 cores and tmpfs | Mean, ms | Of which |
|---|---|---|
| Put | 29.5 | Bucket lookup 6.7, growing the reservation 3.0, chain 7.9, commit 11.2 |
| Get | 7.5 | Lookup 5.6 (window 2.8, read index 0.7), depot 1.6 |
| Listing page, while s5cmd starts no get | 37 | Manager 8.7, transfer and decoding 7.7, XML 2.8, s5cmd's parser 18 |

### What the client allows

A server that returns constant bytes gives the roofline: 785 (769-834) for the gets, 1,280 (1,227-1,344) for the puts, and 1,503
(1,499-1,508) for a get of 2 GiB, which took 1,570 through the gateway and 1,451 from SeaweedFS. So the large get measures s5cmd. Beside
the small-file figures SeaweedFS took 1,103 and 1,995. Varying that server showed what s5cmd reacts to (16 cores, 4 runs):

| Constant server | 5,000 gets |
|---|---|
| Plain | 611 (603-637) |
| Three more headers; `Connection: close`; header 3 ms before the body | 590; 616; 611 |
| 3 ms per get | 603 (599-696) |
| 8 ms per get; the same in bursts every 4 ms | 721 (668-737); 744 (660-768) |
| 10 ms per listing page | 664 (603-711) |

We guessed that a header in its own segment would speed up the large get, by aligning s5cmd's writes with pages: 1,471 against 1,468.

The virtual machine returns free pages to its host. Without `-warm-memory`, the same large get took 6.2 to 8.5 s through the gateway
and 1.7 to 3.9 s from SeaweedFS.

### The large put to disk

Twelve `dd` processes wrote and synced 6 GiB in 3,252 ms, or 3,463 with direct I/O. The put of 2 GiB took 3,423 (3,279-3,567) on the
same machine, and SeaweedFS's 2,848 plus 2,200 of `sync`. Four times the buffer memory gave 3,717. We concluded that the disk was the
limit, but on the machine of the final table `fio` reached 2,705 MB/s and the put only 70% of a third of that. About 0.35 of its 3.4 s
pass before s5cmd sends a byte; the rest of the gap is unexplained.

### Changes

| Change | Effect | Kept |
|---|---|---|
| Metadata as repeated entries instead of a protobuf map, listings without content records, XML in 32 KiB writes | The manager's part of a page 8.7 to 4.2 ms, the page 19 to 14 ms (different machines; not measured one by one) | Yes |
| A ranged get fetches only its own extents, not the first 4,096 | Lookup for a part of 2 GiB 8.3 to 3.4 ms (different machines) | Yes |
| Lookups wait for the request in flight, not for a timer | 1,157 (1,112-1,194) to 1,086 (1,046-1,107), with the first row and the small savings below | Yes |
| The same with two requests in flight | 1,129 (1,116-1,163), and 2.2 instead of 1.6 CPU s in the managers | No |
| That wait limited to 2 or 0.7 ms instead of 4 | 994 and 981 against 979 (9 runs) | No |
| No wait for up to four lookups | 4 workers: 1.11 to 1.02 ms per file (separate runs) | Yes |
| Small loads share a request to their depot | 2.0 of 6.8 server CPU s saved, but 1,023 and 1,012 against 1,014 and 975 | No: no faster, and one slow read would delay others |
| Bucket lookup concurrent with the transfer | Puts 1,918 to 1,890 | No |
| Bucket checked by the commit | No lookup at all. A put that races with DeleteBucket no longer creates the bucket again | Yes |
| A shared session starts with a larger reservation | The wait for growth fell from 3.0 ms per put to none | Yes, 16 MiB |
| Small transfers 8 ms apart instead of 2 | Puts 1,473 (1,438-1,612) to 1,421 (1,374-1,575); depots 6.3 to 5.4 CPU s | No: see below |
| Commits 8 ms apart instead of 4 | 1,448 to 1,534; with 4 workers 20% slower | No |
| Commits never paced | 4 workers, 300 files: 961 to 760. 128 workers: 1,580 to 1,694 | For up to four commits |
| Streams of up to 16 MiB share a session, instead of 1 MiB | 250 x 2 MiB: 1,056 to 819, managers 4.5 to 1.6 CPU s (separate runs, with the 8 ms) | Yes |
| GOGC of 400 or 600 in every process | Nothing | No |
| GOMAXPROCS=6 in the gateway and managers | Gets 942 (889-1,082) against 981; gateway 3.7 to 2.7 CPU s | No: a large put needs 12 CPU s in the gateway |

Four small savings were chosen from profiles and not timed alone: reusing the signing key (verification was 4% of the gateway's samples),
no TCP keep-alive on accepted connections (accepting was 3%), `Content-Length` on a short load response, and no scan of uploads for an
owner without a quota (3.5% of the managers').

We expected the timers to be the cause, and most were not. With 128 workers s5cmd is nearly saturated by itself, so fewer and larger
batches did as well as prompt ones. With few workers the round trips count: with two, a get spends 1.7 of its 2.6 ms in the linearizable
lookup, and a put waits for the syncs of data, depot journal and Raft log in series. SeaweedFS has one filer, and does neither.

The batching constants were chosen with 128 and with 4 workers. With 32 workers and 4 KiB files, measured only afterwards, puts trail
SeaweedFS by 41% and gets by 23%. There, the 8 ms between transfers gave 1,522 and 1,681 puts/s, and 2 ms gave 1,805 and 1,843
(medians of three, alternating). The longer wait suited only the benchmark's 128 workers, so it is 2 ms again.

## The first byte of a range

s5cmd fetches four parts at a time, and each part waited for a whole 4 MiB segment, in competition with 15 others. Milliseconds for
2 GiB, five alternating runs from gateways on one cluster:

| Variant | Median (range) | Peak memory, MiB |
|---|---|---|
| SeaweedFS | 1,669 (1,555-1,840) | |
| Unchanged | 1,734 (1,662-1,795) | 493 |
| **Segments grow from 256 KiB** | 1,600 (1,515-1,675) | 496 |
| Segments of 1 MiB | 1,698 (1,568-1,911) | 253 |
| Concurrent streams divide the stream limit | 1,674 (1,569-1,700) | 266 |
| That, and growing segments | 1,617 (1,612-1,738) | 352 |

Growing segments were kept, with a factor of 4 instead of this trial's 2, which adds two requests instead of four. We expected that to
close the gap, but `bench/deliver` does not confirm it. Against SeaweedFS, its large gets on tmpfs and on disk were -9% and -7% before.
Afterwards they were -18% and -6% (five runs), +8% and -5% (seven runs), and +25% on tmpfs on another machine (three runs).

## The read-ahead window

Every response buffered 16 segments of 4 MiB, although near depots are faster than any S3 client. Gets of 1 GiB, four parts at a time,
from gateways on one cluster; 16 cores beside other work, seven alternating runs. `cat` writes 1 GiB to `/dev/null` (five runs).

| Window | s5cmd, ms | Gateway's peak, MiB | `cat`, ms |
|---|---|---|---|
| SeaweedFS | 898 (813-968) | | |
| The stream limit (before) | 968 (877-1,058) | 361 | 240 |
| Fixed at 4 MiB | 934 (727-1,009) | 120 | 489 |
| **From 4 MiB, doubled after a window that was awaited for over a quarter of its write time** | 941 (845-999) | 217 | 253 |
| The same, for over all of its write time | 904 (811-990) | 205 | 258 |
| The same, judged over at least 16 MiB | 907 (769-962) | 179 | 266 |

The gain is memory: the times overlap. On 32 idle cores, 2 GiB took 1,460 ms and 408 MiB before, and 1,417 ms and 307 MiB after (SeaweedFS
1,497). In 8 MiB parts, ten at a time, as the AWS CLI reads, it took 1,804 ms and 248 MiB, and then 1,797 and 200 (SeaweedFS 1,683).
Smaller segments cost the depots 0.15 to 0.5 CPU s per GiB. The threefold slowdown without `-warm-memory` did not recur, even with the old code.

The first rule added each awaited segment to the window, as TCP's slow start does. Its test showed the flaw: segments that arrive together
cause one wait, so the window grew by a quarter per round trip. The window also covers the probed round trip from the start, so a
wide-area read need not grow it: 512 MiB at 80 ms took 1.15 s before and 1.10 s after, though with a replica at the gateway's site.

## Rooflines of the remaining gaps

### The large put to one disk

Six alternating rounds on 32 cores, with `/proc/diskstats` sampled every 20 ms. The plain writers store 6 GiB from memory, and sync each file.

| Writer | Total, s | From 1% to 99% of the bytes at the disk, s |
|---|---|---|
| SeaweedFS, 2 GiB, unsynced | 2.41 (2.33-4.23) | |
| 12 threads, files of 512 MiB | 2.95 (1.64-3.48) | 2.23 (1.31-3.03) |
| 96 threads, files of 4 MiB | 3.23 (2.43-5.36) | 3.02 (2.27-5.20) |
| **Gateway, 2 GiB** | 3.58 (2.91-4.11) | 3.00 (2.19-3.54) |
| Gateway, extents of 16 MiB | 3.38 (3.30-4.17) | 2.73 (2.69-3.00) |

The put is 0.47 s before its first bytes reach the disk, most of it s5cmd hashing its parts, and then as fast as plain synced files of its
extent size. `depotfs put` has no such start. Even at the rate of the 512 MiB files it would take 2.7 s, so **in these rounds SeaweedFS's time is beyond
the roofline of a synced store on this disk**. Extents of 16 MiB gain 6% for 832 instead of 477 MiB of memory, and were not kept. One session
for all parts, and syncing the directory after the files, gained nothing in a noisier series (5.1 s each, against 4.0).

The plain writers vary by a factor of 2.2, which suggested the virtual disk as the cause of the puts near 200 MB/s. None occurred in these
rounds. The next series, on another machine, had one of 136 MB/s and a median of 439, yet five runs of `fio` afterwards were within 8%
of each other, and three more puts took 3.70 to 3.79 s. SeaweedFS was slower there too (637 MB/s), and so
within the roofline of 848.

### The puts near 200 MB/s

In a later series most puts were slow. It ran `bench/deliver -gateway -scratch /dev/shm -depots /tmp -warm-memory 8GiB -workload large
-size 2GiB -runs 3 -s3-endpoint PEER_URL` three times for each of two commits, alternately. Seconds for the three puts of each new cluster:

| System | First cluster | Second | Third |
|---|---|---|---|
| Gateway at 061acb8 | 3.3, 12.8, 11.9 | 3.9, 11.9, 8.1 | 3.9, 12.0, 3.4 |
| SeaweedFS beside it | 3.3, 2.2, 2.1 | 2.9, 2.2, 2.2 | 2.9, 2.2, 2.2 |
| Gateway at a9882d9 | 4.0, 11.5, 8.8 | 3.9, 14.4, 8.2 | 4.1, 12.3, 8.8 |
| SeaweedFS beside it | 3.0, 2.2, 2.1 | 3.0, 2.2, 2.1 | 2.9, 2.3, 2.3 |

SeaweedFS wrote at most 1 MiB to the disk during a put. Eight of the 11 slow puts had the same bytes on disk (6,170 MiB) and on loopback as
the fast ones, no more system CPU time, and no concurrent discards (ext4 is mounted with `discard`). Three repeated up to 13% of the bytes.

The controls ran on another machine, once each and in this order, with `/sys/block/vda/stat` sampled every 20 ms. The plain writers are
those above, named by their file size; beside a cluster they ran directly before its put. Slow runs are bold.

| Variant | Seconds, in order |
|---|---|
| Unchanged | Puts 3.2, 3.6, 3.6 |
| No cluster running | Plain 4 MiB 2.3, plain 512 MiB 2.6, plain 4 MiB 2.5 |
| Plain writers before the later puts | Put 3.9; plain 4 MiB 2.5, put **14.8**; plain 512 MiB **7.4**, put **16.3** |
| The same, on a new cluster | Put **10.9**; plain 512 MiB 4.2, put 4.3 |
| No `rm` between the puts | Puts 4.4, 4.1 |
| Idle for 30 s before the second put | Puts 4.1, 3.7 |
| Idle for 30 s before the first put | Put 4.1 |

| Run | Written in each second, in units of 100 MiB |
|---|---|
| Put, 3.9 s | 8, 19, 18, 17 |
| Put, 14.8 s | 7, 4, 4, 4, 4, 5, 4, 3, 4, 4, 4, 4, 4, 4, 3 |
| Plain 512 MiB, 7.4 s | 25, 12, 4, 4, 5, 4, 5, 3 |
| Put, 16.3 s | 2, 3, 3, 8, 5, 4, 4, 4, 3, 2, 5, 4, 4, 4, 4, 4, 1 |
| Put, 10.9 s | 7, 18, 16, 4, 5, 4, 5, 5, 4, 4, 1 |

**The cause is the virtual disk, whose rate drops from over 2,000 to about 400 MiB/s.** Twelve sequential writers fell to the same rate as the
puts, while nothing else wrote or discarded. At that rate three replicas of 2 GiB take 15 s. The depots kept the disk busy: it had no
request in flight for 0.5 to 1.0 s of a slow put, and for 0.4 to 0.9 s of a fast one. The mean latency of a write request rose from 6-14 ms
to 32-68 ms. The put of 10.9 s also wrote 18% more bytes (7,281 MiB), which we did not trace; the two slower ones wrote no more than usual.

The low rate comes and goes within seconds: between the two slowest puts, the `sync` of SeaweedFS's replicas took its usual 2.3 s. So it was wrong
to take a steady `fio` afterwards as evidence about the disk during a put. None of the three runs of plain 4 MiB files met the low rate.

What triggers it is not established, and we could not observe the host. Our guesses were:

- **The age of the cluster.** No: one first put was slow, and five of seven later puts were fast.
- **Writing after a discard.** Not sufficient: the unchanged variant's later puts each followed 6 GiB of discards, and were fast.
- **A host write cache that is full after 12 GiB.** Not at a fixed size: the variant without `rm` stored 18 GiB at the high rate. A cache or
  a rate limit on the host still fits, since two runs dropped midway, and the two slowest puts directly followed 6 GiB of other writes.

The fast puts without `rm` and after idling do not show that either helps, because the unchanged variant was fast on this machine too.

### Few workers

Mean times in ms with 4 workers and 64 KiB files, on disk and 16 cores. A loopback request costs 0.6 to 1.0 ms on this virtual machine, whose
profile is flat apart from the Go scheduler and its wake-ups.

| Request | Total | Of which |
|---|---|---|
| Put | 9.5 | Chain 4.0 (data sync 1.2, journal sync 0.8), request to the manager 1.0, its probes of the depots 1.1, Raft 2.6 |
| Get | 2.9 | Request to the manager 1.0, read index 0.6, catalog 0.2, depot 0.9 |

Throwaway builds then left out steps that the guarantees need. Milliseconds on 32 cores, five alternating runs:

| Variant | 400 puts of 64 KiB, 4 workers | Their gets | 2,000 puts of 4 KiB, 32 workers |
|---|---|---|---|
| Chains (before) | 1,001 (987-1,110) | 424 (408-450) | 1,069 (1,029-1,127) |
| **[Fan-out](replication-topology.md#fan-out-for-short-streams)** | 986 (977-1,076) | 415 (403-446) | 1,049 (1,013-1,103) |
| Fan-out, and HTTP/1.1 to the managers | 971 (951-1,092) | 392 (384-423) | 1,024 (1,006-1,069) |
| Fan-out, and data and journal synced at once (unsafe) | 1,000 (948-1,053) | 431 (409-501) | 1,042 (1,016-1,077) |
| Fan-out, and no probes or read index (unsafe) | 898 (885-1,024) | 365 (343-418) | 974 (942-996) |
| All of these | 840 (830-952) | 341 (322-359) | 926 (900-962) |
| SeaweedFS | 924 (834-965) | 347 (328-406) | 731 (709-744) |

We expected the serial syncs to matter most, and overlapping them gained nothing. Only the builds without confirmation and linearizability reach
SeaweedFS, and with 32 workers not even they do. HTTP/1.1 would cost each concurrent call its own wide-area handshake, for 2% to 6%.

An earlier series of three runs tried batching without timers. For the 32 workers, against 1,099 ms: two commits in flight took 1,058,
but 4% longer than before with 128 workers; four transfers in flight took 1,151; Raft messages written without the pipe between two goroutines took
1,112. None was kept. Reading a depot speculatively during the lookup was not built: it can hide at most the depot's 0.9 ms, and needs a
cache of exNodes in the gateway and extents in every listing.
