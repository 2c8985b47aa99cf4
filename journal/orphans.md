# Freeing what a killed put leaves

Allocations in flight at SIGKILL were unknown to the catalog, and held their space for a whole lease, 72 h by default.
A check found that a 280 MB `put` on three 300 MB depots could not resume (exit 4).

| Option | Verdict |
|---|---|
| A short first lease, extended by the manager's confirmation | Not built. It adds an fsync on three depots to every small put, and a client that is paused for longer loses its work |
| Derive the keys again, and check them against the catalog | Not built. Every attempt has random keys, so that a delayed request cannot affect a later one. A manager, which must act for `rm -r` and expiry, knows neither the paths nor the offsets |
| A journal of keys on the client | Not built. It serves only a rerun on the same host |
| Tag allocations with the upload's epoch, and subtract the catalog from each depot's list | Chosen. A store gains one parameter, and an upload that ends normally no request |

The proof is in `internal/manager/catalog/orphans.go`. Comparing with the depot index, which has no paths, answers the old objection
that a file may have been committed and moved. The search costs one scan of that index for each depot that holds the tag, one
depot at a time.

Four parts of the first plan were insufficient:

- **Tags in memory only.** The first hop is at the writer's site, so one power cut takes both the client and that depot. The tag
  is in the journal, which costs 8 bytes per record.
- **Listing without a fence on the depot.** Bytes still in socket buffers, or a paused client that wakes, would add allocations
  after the listing.
- **One flag at close.** A client that could not free an allocation on a paused depot would have had all 1,000 depots searched.
  It names the depots instead.
- **`rm -r` only dropped interrupted uploads.** In the 10 s after a kill the upload still counts as active, so its space stayed
  for a day. It is now marked, and dropped unless its client sends another request.

Three runs of that case, killed after about 40% of the bytes, on tmpfs and a loaded 32-core machine: the repeated `put` took 1.9,
1.9 and 2.1 s, and after `rm -r` the depots were empty in 9.3, 10.1 and 9.8 s.

Lease expiry remains the fallback for one case: a depot restarts after its search, which forgets the fence, and a paused client
then stores more before it learns that its epoch has ended.
