# The size of the client, the command line and the front ends

## Problem

`client`, `cmd`, `exnode` and `internal/{cli,frontend,base,testutil}` had 23,123 lines. Their share of a smaller codebase was 18,800. A review had found
that `client` repeats internal structs. All of this code was then read once for mechanisms that could go.

## What was removed

| Change | Source lines, in the whole module |
|---|---|
| One definition of the options and results of transfers, in `client/transferapi` | 125 |
| Files that were fragments of one subject were joined. This saves only package clauses and imports | 285 |
| The command line prints the client's status types, instead of copies of them with JSON tags | 130 |
| Support for managers older than baed4339, and functions without a caller | 93 |
| One lookup through symlinks, `Client.Lookup`, instead of three | 20 |
| One check of `--replicas`, instead of five | 11 |

That is far short of the aim. The JSON of `status`, `depots`, `manager list`, `verify`, `refresh`, `trim` and `policy set` was compared before and after, on a healthy
cluster and on one with two dead depots. The keys and their types are the same, in another order, and `depots` has gained `revoked`.

## Where the shared types live

| Option | Result |
|---|---|
| `client` has aliases of the engines' types | `go doc` would show no field of `PutOptions`, and a change inside an engine would change the public API unnoticed |
| The engines import `client` | An import cycle |
| **A public package that imports no engine** | Chosen. A reader of `go doc ./client` needs a second page |

## What had to stay

| Candidate | Why it stays |
|---|---|
| `client.ListOptions`, a subset of `listing.Options` | The patterns of the latter are only a hint to the manager. A public caller would take them for a filter |
| The client's copies of protobuf messages, such as `ClusterStatus` | They are the released API, and the messages are internal |
| `gateway --private` | The Python package no longer uses it, but the released manual describes it |
| The parsers of `/proc` in `budget` | `procfs` would replace two calls of `Sscan` by calls that are as long, and does not read the limits of control groups |
| `units.Duration` | Prometheus's parser knows days, weeks and years, but refuses `1.5h` |
| The gateway's shared MD5 jobs | `singleflight` cannot end a call two minutes after its last waiter has left |
| The commands' help | It is documentation, and moving it into text files would only hide it from the count |
| `if err != nil` before each printed result | A helper that takes the error would save three lines a command, and hide the control flow |
| The destinations of `mv` in the command line and in the agent | Their rules differ on purpose: only Python moves a directory into an existing one |
