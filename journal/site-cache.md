# The site cache

## Problem

Eight readers of one run at one site took 9.2 times the link time of one copy, although the site lent depots. The aim was 1.3 times,
no link use for a later reader, and no cost for a lone one. [The site cache](../internal/depot/cache/README.md) describes the result.

## Decisions

Only the chosen options in this table were built. The others were rejected on the reasons given, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| How a client finds its site's depots | `ListDepots` with a site filter, in parallel with the listing. Depots without a cache report none in their heartbeats, which leaves out the first release | Adding them to every listing page: many message types, for a list that rarely changes |
| Who may read a block | Blocks are filed under (least read key, digest, length). The key is the capability, so there is no state to authorize | By digest, with a set of keys that a source has confirmed: a round trip for each new key, and a wait when readers start together on different replicas. By the source's key: k copies |
| Unit of fetching | Exactly the blocks that a reader asked for, one load per request. The reader's link layer so still sets the number of wide-area streams | Whole extents: a range read would fetch 64 MiB, and the depot would need a stream controller of its own |
| Storage | Append-only segments, deleted oldest first, with the index in memory | Allocations in the store: they are whole, synced and journaled, and a cache needs none of that. A sparse file per extent: an inode for each small file |
| A slow source | The request carries its attempt number, and takes over only from a lower one, so eight late readers cause one new fetch | Going direct at once, which makes eight |
| Purged files | The cache probes its sources in the background, and deletes whole segments. At first a purged file stayed for up to L | A probe for each hit: a wide-area round trip, and no reads while the sources are down. A message from the managers: they would have to know what is cached |
| A failed cache | A suspension table of its own | `link.Health`: a depot that is overloaded as a cache would also be avoided for its replicas and for uploads |

A cache says at once whether a request is a hit, a miss or shared, because the link layer judges a stream against its peers. Hits at
memory speed would make every miss look late. So a hit becomes a local stream, and a shared one counts as goodput but is no sample of a rate.

## Measurements

`go run ./bench/links -scale 0.2 site-cache lossy-cache`: 100 Mbit/s, 80 ms, 140 MiB of random data, two depots at the readers' site. The
32-core machine had a load average of 100 to 170 from other work. Times are multiples of the link time of one copy, and include start-up.

| | No loss, three runs | 0.1% loss, one run |
|---|---|---|
| One reader at a site without depots | 1.21, 1.16, 1.20 | 1.07 |
| One reader through the cache | 1.14, 1.19, 1.17 | 1.10 |
| Eight readers | 1.32, 1.34, 1.35 | 1.34 |
| Copies that the sources read for them | 1.11, 1.10, 1.12 | 1.10 |
| A later reader | 0.15, 0.18, 0.14 | 0.16 |
| Copies read for it | 0.00, 0.00, 0.01 | 0.00 |

The extra tenth of a copy came from attempts that were taken for late. Two variants, one run each, beside a run that gave 1.39 and 1.07 copies:

| Variant | Time | Copies | Why it was not kept |
|---|---|---|---|
| `cachedLateFactor` for every attempt | 1.29 | 1.02 | A lone reader would leave a slow source four times later |
| `cachedLateFactor` of 16 | 1.31 | 1.02 | A cache that is paused at the end of a download would cost over 10 s |

The link layer then began to scale its timeouts with the queue, and to wait for agreeing probes before it starts its streams. After that, eight readers
took 1.30 and 1.33 with 1.01 copies, and the older build 1.41 with 1.14 at the same time. But a lone reader took 1.24 and 1.29, against 1.17 and 1.18 at a site
without depots and 1.14 for the older build. That loss has not been explained. With a load average up to 300, eight readers took 1.67 to 1.87 (1.66 with loss), and a lone one 1.20 to 1.44.
On an idle machine the loss is gone: a lone reader takes 1.15, and eight take 1.20.

## What went wrong

The first version went direct when a second attempt through the cache was as late as any other request, and suspended the cache as well.
At a load average of 450 the eight readers all did so, and never recovered: 3,000 connections were in their handshakes, round trips in the
emulator took 8 s, and nothing arrived. Silence on a congested link is no evidence against a cache, and leaving it multiplies the load. The last
attempt now gets four times as long, and the cache is suspended only after a direct read has delivered what it did not. The change was not
measured at that load. The first guess was that the cache caused the collapse, but eight direct readers without any cache collapsed in the same way
at a load average of 130.

## On separate machines

With the set-up of [the manual](second-release-figures.md#site-cache), eight readers met the aim at once, but a crowd and a failed cache did not. Cells are
the time in link times of one copy, and the bytes that the far machines sent, in copies. Headers alone make that 1.07. Each is one run.

| Version | 100 readers of 20 runs | One of two caches killed | Paused |
|---|---|---|---|
| As above | 2.65; 3.24 | 1.89; 2.02 | 1.45; 1.50 |
| A shared block counts once toward the memory limit, and a late or broken request continues through a cache | 1.33; 1.44 | 1.28; 1.31 | 1.42; 1.42 |
| A reader waits 2 s for the list of caches, not 250 ms | 1.17; 1.27 | 1.27; 1.31 | 1.40; 1.47 |

The first two changes were measured only together. The readers had asked for 1.6 GB, of which 335 MB was distinct, from two caches that refused
requests beyond 512 MiB each. Every refused, broken or twice late request then went to the source, once for each reader. Attempts are now counted for each cache,
so the first one at the next cache takes over nobody's fetch. After that, one reader of a machine's 25 still read everything directly, because its list came late.

A paused cache still costs about a third of a copy. The likely cause, which was not measured, is that its kernel goes on filling the sockets' buffers.

## Beside the first release

On the separate machines of [the present figures](second-release-figures.md#site-cache), 8690089 took these multiples of one copy's link time: 1.16 (1.16) for one reader,
10.4 (11.0) for eight readers of 48 MiB, and 7.4 (7.5) for 100 readers of runs of 6 MiB. It moved random data at 85% (72%) of iperf3's rate for `put`, and 86% (86%) for `get`.
