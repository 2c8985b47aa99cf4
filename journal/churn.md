# Months in minutes

`go run ./bench/scale churn` repeats one round: a depot and a user join, the user saves a run, the depot is drained, the run is read and purged, and both are revoked.

## What grew with history

Found by reading, before the first run.

| What | Change |
|---|---|
| Every heartbeat of a depot sorted and hashed all revoked names, and each revocation sent them all to every depot, until the reply passed 4 MiB | The digest that a depot echoes has a cursor, so released depots get only new names too. A depot also sends a digest of its set, so a manager's restart sends none. A reply has at most 4,096 |
| Every manager read all revoked names four times a second | It compares the table's sum first |
| `DepotTable.List` copied every depot that ever registered, and each command copied all their usages | The list is cached, and a command copies pages of 64 |
| Renewal, the audit and the port checks kept state for forgotten depots | It is deleted |

A revoked name and a forgotten depot's row stay for good, because names and numbers are never reused.

## Result

Twelve depots and five managers on three cores, one run:

| Rounds | A manager's memory | Its descriptors | Idle leader |
|---|---|---|---|
| 200 | 212 MiB | 115 | 0.12 cores, 0.26 Mbit/s |
| 400 | 322 MiB | 108 | 0.10 cores, 0.26 Mbit/s |
| 800 | 331 MiB | 100 | 0.10 cores, 0.27 Mbit/s |
| 1,000 | 303 MiB | 109 | 0.11 cores |

The live heap grew from 133 to 146 MB over the last 700 rounds, nearly all in bounded caches. Most of it is Pebble's.

## A depot that is mostly paused

One that was paused for 3 s of every 3.1 s stayed online, because each heartbeat arrived within the silence timeout. It also raised the manager's allowance for all depots.

| Option | Result |
|---|---|
| The manager adds up the delays of its heartbeats | A congested link or a busy manager looks the same, so load would become failure |
| **The depot reports that over 3/4 of its recent 1 s sleeps took twice as long** | It is offline after about 50 s (measured with real signals), and back within 12 s after the last pause. One long pause does not count. Pauses under a second are only slowness |
