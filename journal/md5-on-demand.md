# No transfer waits for an MD5

This replaces the choice in [whole-file-checksums.md](whole-file-checksums.md), and the later rule that every upload finishes its MD5.

## Problem

MD5 is serial, and one core hashes 690 to 790 MB/s. `put` of one 8 GiB file took 3.5 times as long as that of 32 files (H1), and a client spent
38% of its CPU on MD5 (H3). A file that several hosts save cannot get one at all. But a file without an MD5 is dangerous: `rclone move --checksum`
then compares sizes, and deletes a regenerated source.

rclone takes an MD5 from the listing's ETag if that has the form of one. Otherwise it sends a HEAD, and looks at the ETag and at `x-amz-meta-md5chksum`. It counts
a failed HEAD as a difference. So the HEAD is the only place where a missing MD5 does harm, and it cannot be told from the HEAD that precedes a download.

## Options

| Option | Result |
|---|---|
| The cluster hashes every file after its commit | Not built. It re-reads all 30 TB of a run from hard disks, a third more disk traffic than the `put`, although few runs are ever read through S3. A file of 1 TB still lacks its MD5 for 25 minutes, so the gateway needs a rule anyway |
| Depots pass an MD5 state from extent to extent | Not built. No byte would cross a link, but depots are not trusted, and a client cannot check the result. Without read-ahead across depots it has the rate of one disk |
| A made-up MD5 in the HEAD, and none in the GET | Not built. Downloads should work, but `rclone md5sum` would print it, and a copy to another store would keep it |
| SIMD across files in `put` | [Slower](source-reads.md#each-changes-own-gain). md5-simd takes 0.67 s/GB with 16 files, but hashes each at 120 MB/s, and one alone slower than scalar code. Sixteen files would have to be in flight, and the last ones would wait for their hashes |
| A 503 until the MD5 is known | Not built. A HEAD has no body that could say why, and the AWS CLI gives up after a few attempts |
| **The gateway computes it when a HEAD asks, and `put` when that is free** | Chosen |

The gateway uses the code of `depotfs checksum`, so one mechanism serves large files, streams, shards' files, multipart objects and the files of earlier releases.

## When an upload still hashes

On-demand hashing has a real cost: the first HEAD waits for the whole object, over the gateway's link. So an upload keeps the MD5 wherever nobody would
gain from dropping it, which is every upload slower than 4 Gbit/s.

- A file of up to 8 MiB always gets one. That is the size up to which the AWS CLI makes an ETag that is an MD5, and it takes 11 ms.
- A larger one is hashed from the pages that the upload [has read anyway](source-reads.md), on at most two cores for all files. If more than 8 MiB remain at the commit, it gets none.
- Hashing stops while large files reach their depots faster than 500 MB/s. A limit on the lag alone would not do: the scheduler reads ahead of its transfers, so files
  of 256 MiB would all be hashed in time, on many cores.

## A HEAD that takes minutes

The gateway sends `100 Continue` every 10 s. With a computation that was made to take 75 s, and retries off:

| Client | Result |
|---|---|
| AWS CLI, whose read timeout is 60 s; s3fs, 15 s; rclone 1.73 | Waited, and succeeded |
| s5cmd 2.3 | Ended its HEAD after 60 s, probably because older Go accepts five interim responses, and then downloaded the object correctly |

A computation outlives its last request by two minutes, so a client that times out and retries loses nothing.

`gateway --skip-md5` turns the wait off. It is for a reader of slices who may not write the files, behind a slow link. It is not the default, because rclone can then lose data.

## A second hole

A placeholder has the size of its file and had no MD5, so rclone would have taken it for a saved copy. Its ETag is now 32 zeros. It cannot be read, so nothing ever checks that value.
