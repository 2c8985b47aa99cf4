# What the data path can do without

## Removed

| Mechanism | Why it could go |
|---|---|
| Stores and copies along a chain of depots | Clients have had depots pull since before baed4339. Such a request now gets an error that says so |
| `POST /v1/cached-load` | Only earlier clients sent it |
| The uploads' fallback for depots without `Fill` | Every depot of baed4339 has it |
| A second implementation of a request's body | Stores and writes share one |

## Kept

Each heuristic was disabled in `go test ./internal/transfer/upload/replicate -run SimulatedHosts -networks 3 -v`. Figures are percentages of the bound, for runs of 15 and 60 s.

| Without | Result |
|---|---|
| The replacement of stragglers | The pools with a slow site or slow depots did not end within 200 s of real time on busy cores, in which all pools end otherwise |
| Probation of slow sites | With a slow and a lost site, 50 and 80 instead of 64 and 89 |
| The limit on concurrent pushes | Not decided: the simulation became much slower, and was stopped |
| The window for disks that are behind | No change beyond the noise, except 79 instead of 83 with unequal depots. It stays as the only bound on the bytes that wait in page caches, which the simulation lacks |

`slotqueue` is not `fairqueue`: it admits a fraction of a request by pausing after each, and takes a slot back after a time. `diskqueue` already uses `fairqueue`. The losing design of [spreading](spreading.md) was already gone.
The store's files each implement a separate promise about damaged, full, stalled or replaced disks, and none could go.
