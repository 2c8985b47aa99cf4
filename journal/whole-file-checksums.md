# Where a file's MD5 is computed

## Problem

`rclone move --checksum` compares MD5s, and falls back to sizes when one side has none. A file saved by `put` had none, so a regenerated
file of the same size counted as saved and rclone deleted it. Researchers also want SHA-256 or MD5 to compare with a paper or an archive.
The extents' BLAKE3 digests cannot be turned into either, and neither can be computed in parallel within a file.

## Options

| Option | Result |
|---|---|
| MD5 of every file during `put` | Not built. `md5sum` of 2 GiB took 4.5 s of one core here, about 480 MB/s, which would cap a large file far below a 10 Gbit/s link |
| The gateway computes it on the first HEAD | Not built. rclone sends a HEAD for every modification time, and the AWS CLI before every download, so a listing would read the whole tree |
| A made-up MD5 that never matches | Not built. rclone would then reject every download as corrupt |
| Only `depotfs checksum` | The loss stays the default |
| **Beside the upload, given up when it trails by 200 MiB** | Chosen. Every file that a common S3 client would send in one part gets an MD5, and so does a larger one whenever the network is slower than one core |

## Cost

`depotfs put` from tmpfs to four depots on tmpfs, alternating the binaries, three runs each. The 32 cores were shared with other work (load
average above 100), so only the client's user time says anything; the wall times overlap.

| Tree | User seconds without | With | Wall seconds without | With |
|---|---|---|---|---|
| One file of 2 GiB | 3.81, 3.69, 3.56 | 3.80, 3.76, 4.01 | 10.9, 8.2, 6.3 | 7.8, 6.5, 6.6 |
| 16 files of 48 MiB | 1.56, 1.57, 1.52 | 3.28, 3.08, 3.14 | 2.5, 2.5, 2.1 | 2.8, 2.1, 2.9 |
| 5,000 files of 64 KiB | 1.46, 1.63, 1.56 | 2.21, 2.43, 2.52 | 2.0, 2.3, 2.2 | 2.3, 1.9, 2.4 |

Files of up to 200 MiB thus cost 2.0 to 2.5 s of CPU more per GB, spread over the cores. The large file gave up early and cost almost nothing.

Files of up to 256 KiB are now [hashed without a read of their own](small-files.md#md5).

## Exactness

The MD5 is a read of its own, so it must see the bytes that were sent. Where a file's times show every change, each read checks them. Elsewhere
the upload already reads the file twice and compares, and the MD5 is read between the two.

## In the gateway

A known MD5 is the ETag, as in S3, so the ETag of a large file changes when `checksum` has run. The earlier ETag still satisfies `If-Match`,
or downloads in progress would fail. Listings now read each file's content record, which a brief listing skipped; that cost is not measured.

A multipart object keeps its ETag, and shows its MD5 as `x-amz-meta-md5chksum`. The first version added that header while decoding any object.
The empty record of a multipart upload is such an object, so every completed upload inherited the MD5 of no bytes, and rclone rejected its
download. The header is now added only to a response or a copy.
