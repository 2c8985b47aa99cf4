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

The large-file figures on tmpfs in `docs/gateway.md` were measured before these three changes.

Still open: small gets trail SeaweedFS by 9 to 14% at equal CPU cost, and one of three large puts to disk ran at 198 MB/s instead of
about 600. We have not found the cause of either.
