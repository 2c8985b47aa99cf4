# One hundred clients on full links

## Problem

With 100 clients of 40 MiB each on 1,000 depots, and every machine capped at 500 Mbit/s, the links allow a put in 20.3 s and a get in
6.8 s. The median client came close, but the slowest took two to four times as long. The set-up is in
[the catalog's manual](../docs/catalog.md#many-clients). Its tunnels use BBR and 60,000-byte packets, and dropped heavily: one client
machine counted 642 repeated SYNs for 4,988 connections, and 3,366 retransmission timeouts.

## Tried: a limit on TCP's retransmission backoff

The slowest times looked like sums of doubling timeouts, so every connection got `TCP_RTO_MAX_MS` = 1 s. Cells are the median and the
slowest time in seconds, with the number of clients that took part: a machine whose put overran missed the next start time.

| Version | put | get |
|---|---|---|
| Unchanged | 26.3, 44.3 (100); 17.7, 30.5 (70); 19.7, 33.1 (80) | 9.2, 29.4 (40); 9.1, 27.3 (70); 8.5, 29.1 (80) |
| Backoff limited | 25.2, 61.8 (100); 23.7, 51.7 (90); 24.5, 51.5 (90) | 8.2, 26.7 (30); 9.1, 22.7 (80); 8.6, 23.7 (60) |

The guess was wrong: gets kept their tail, and puts got worse. The change was dropped. The manual's uncapped row was measured with
the change still in the binary; it has no such tail.

## Open

Eight seconds into a smaller get, `ss` found one connection that still had data queued. It was not backing off. BBR was pacing it at
3.6 Mbit/s with a gain of 1 on an idle link, as it does when it believes that it is being policed. That is one sample.

A request counts as slow only against the requests that finished recently, and those ran while the link was full, so such a connection
is probably never hedged. The next thing to try is to hedge the last requests of a transfer on new connections.
