# Reducing the manager's core, the nodes and the transport

## Problem

Consensus, reachability, restore, node setup, the RPC transport and the manager client had 16,694 lines, and were to lose 19%. They lost 2%.

## What was removed

| Change | Why it was redundant |
|---|---|
| One file system wrapper in `failstop` instead of three | Each intercepted the same opens, reads and syncs |
| `survey.QueryEach` | Four loops called nodes in parallel with a timeout |
| `transport.RefuseIf` | Three handlers refused a request as unavailable |
| One way to load and store a node's records, and to write an admin's login | `init` and a restore each had their own |
| The replies to three removed RPCs | Only clients of earlier releases call them |
| About 30 fragments joined the file whose job they belong to | This is over half of the saving, and it is only package clauses and imports |

## What had to stay

These were judged by reading. None was removed and measured.

| Candidate | Lines | Why it stays |
|---|---|---|
| `reachability.Monitor`, in favour of the sites that `Watcher` finds blocked | 210 | The watcher checks a depot every 5 s or more, and the monitor each site every second. Repair avoids silent sites by the monitor's probes |
| The rules for abandoned rebuilds | 100 | [A forced activation](restore-activation.md) has no majority of sites |
| The local cluster's calls that only tests and benchmarks use | 80 | Moving them would only change where they are counted |
| The clock reading when a response begins, instead of when its request does | 30 | After a long poll, a client's bound on the manager's clock would be too old for a validity period |
| The manager client's probes, its choice of the leader and its four connections | 350 | Each has a measured gain |
| Relays, proxies, overload shares, validity periods, digests, the hold and adoption | | Documented features or safety checks |
