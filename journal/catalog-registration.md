# Listing an allocation only once

## Problem

Removing a replica queues a free. If the same allocation were listed again, that free would destroy a counted replica. An honest
client can cause this: it repeats a commit under a new request ID, the file replaces itself, and the old content's allocations,
which are also the new one's, are freed.

## Options

| Option | Tried | Result |
|---|---|---|
| Derive the manage key from the upload epoch, path and offset | Built | Stops reuse between extents, but not the repeated commit above, nor a restarted file |
| A table of all allocations | Not built | Three random lookups and writes per extent, and 50 million permanent rows |
| Derived keys, plus one record per epoch, path, offset and digest, deleted with the upload | Built | One lookup and one write per extent, in key order. The lookup was 1.0 s of 4.3 s in a profile of applying extents, until [prefetching](catalog-speed.md) |

The third is in use. `TestAllocationIsNeverListedTwice` covers both cases, and the model test repeats random updates and checks
after each that no listed key is in the free queue.

## Mistakes

- **The handler refused a commit if too few manager sites were live.** A retry of a commit that had taken effect could then be
  answered "refused". The count now travels in the command, and the state machine decides after it has looked up the request ID.
- **Liveness lags by 3 s.** With three managers and k = 3, a put right after a manager was killed became visible and then timed
  out; the independent promise check found this. When k exceeds the quorum, an empty entry is now replicated to k sites first,
  while the depots are being asked. Five managers with k = 3 skip that.
- **Admission kept room to repair a lost site only while more than k sites were up.** Once one of k + 1 sites was lost, uploads
  could take that room. Data on offline depots is now reserved until it has been copied.
