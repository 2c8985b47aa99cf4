# Readers in place

## Problem

The mount, the gateway and Python marked an unfinished directory with the unreadable file `!UNFINISHED`. A program that selects files by pattern, or never
lists, does not meet it. So ten files (610 lines) recognized zarr chunks, zarr groups, Parquet files and User-Agents, and each fix left a gap: a group
below a `--partial` root, a subdirectory without a saved Parquet file, any other pattern, and probe limits of 16 directories and 256 entries.

## Decision

The managers list a *placeholder* (a size of at least 1, no content) for each declared name, each file of an open run, and the marker. One request flag,
`in_place`, selects that view for `List`, `Stat` and `StatBatch`, and `Client.OpenEntry` refuses a placeholder. The front ends have no logic of their own, and
read leases cover placeholders like any entry. An absent chunk of a sparse array costs no further request.

- **In the manager, not the client.** The client would need every missing name of each listed directory, from the same snapshot. Moving the marker
  there too deleted the client's merge and its extra lookups on continued pages. The response echoes the flag, because an older manager ignores it.
- **A declaration hides a file only if its owner may replace that.** Otherwise anyone could make any file in a directory of mode 1777 unreadable.
- **A multipart completion had to confirm its name.** It never did, which only kept a mark before, but would now hide an acknowledged write.
- **Lost:** an absent chunk is no error if the store's metadata belongs to an earlier, closed run and the open one has not touched it. Neither is a `--partial`
  directory without any file. Nothing has been declared in either case.

### The key of missing names

They were keyed by upload, so a listing would have merged one scan for each mark, and each commit of 2,000 ranks read every mark of its directory.

| Option | Result |
|---|---|
| A second table by directory and name | Two more writes for each file, and no range deletion of a large mark. Not built |
| Only the key (directory, name, upload) | Chosen. No more writes for a tree, and two for an upload of one file. With 300 ranks in a directory, a commit stays below 150 rows |
| Converting the stored rows | Unbounded in rows. Instead, uploads from before `first_format5_revision` keep their rows and their join |

With that key, deleting one mark's names scans the directory's. The first version did so for each mark, which is quadratic when many killed uploads are
aborted together. The deletion now waits for the end of the command, and takes one scan for each directory.

### zarr 2 through the gateway

s3fs turns every error status into an `OSError`, which zarr 2 takes for an absent chunk. The gateway used to close the connection for s3fs's User-Agent
and keys like `0.1`. These responses to a failed GET were tried for all clients, once each, with the AWS CLI 2, s5cmd 2.3, rclone, and zarr 2.18.7 on s3fs 2026.9.0:

| Response (status 409) | AWS CLI | s5cmd | rclone | zarr 2 |
|---|---|---|---|---|
| The message in place of the first chunk size | Quotes it, in a garbled error | Retries for 50 s | Fails at once | Not run |
| The document, then such a line | The same | Shows the error | Fails at once | Had not ended after 100 s. Its requests stopped, so aiohttp probably waited forever |
| The document and the last chunk, without the empty line | Shows the error | Shows the error | Still retried after 40 s | Not recorded |
| The same with one trailer (chosen) | Shows the error | Shows the error | Fails at once, with the status but not the message | `ClientPayloadError` after 12 s |

Status 200 with a short body was not tried, because a client that does not check the length would succeed. A HEAD lacks the empty line after its headers.

A refusal (403) stays an ordinary response. s3fs sends a HEAD first, and breaking that for every private object would cost each `PermissionError` about 40 s, which
[was a regression before](bugs/zarr-2-listing-stalls-on-private-array.md). zarr 2 thus reads a private chunk of a readable array as fill values again, as it does with MinIO.

### A move onto the same key

The refusal of its deletion applied to two User-Agents. Applying it to every client also refused `aws s3 rm` after `aws s3 cp --metadata`. It now ends 200 ms
after the copy's connection has closed, which separates one program's two requests from two programs.

## Outages and starved requests

- **The mount blocks** while the managers do not answer, because a failed `stat` reads as a missing file. It does not return `EINTR` for a handled signal, for
  the same reason. It does not block for dead depots while the managers answer: their replicas stay "unreachable" for good, so a lost file would hang forever.
- **A silent request** is repeated on a new connection while its depot answers probes, for up to four timeouts. Ending it before a whole timeout would break a link
  that needs that long for one block. Depots' own pulls are unchanged. This was tested only in simulation, not on the shaped link of [the report](bugs/cat-fails-beside-readers-of-one-source.md).
- **Through a proxy,** the ping timeouts follow `--timeout`. With `--timeout 15s`, a `put` whose tunnels stall failed without that, and succeeded in 3 of 3 runs with it.

## An open file in the trash

Listing the extents of trashed contents for everyone [was rejected](bugs/mount-open-file-fails-after-replacement.md). A read key as the proof fails once that replica
has been delisted, which is the case to fix. So the proof is an extent's digest. A digest can be guessed from known bytes, so the caller must also still pass the file's permissions.
