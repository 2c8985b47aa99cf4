# Forty unequal sites

## Problem

Nothing had been measured with 40 sites whose links differ a hundredfold. The aim was 80% of the max-flow bound, and half of a fair share for the slowest
client. `bench/links many-sites` is that case, and [the manual](second-release-figures.md#many-clients) has its method and current figures. It misses both aims.
Times here are the slowest client's, in seconds, on one of two 8-core virtual machines. The bounds are 12.4 s for the writers alone, and 30.3 s for the mixed phase.

One writer's trace showed the cause. Half of the sites have under 10 Mbit/s, so three of four random chains cross one. Those streams took 30 to 55 s for
1 MiB or less, their queues lowered the limit to 8, and they then held all of it. For 39 s the writer completed almost nothing, and then it sent most of its run in 6 s.

## Options

| Placement and scheduling | Writers alone | Mixed: writers | Mixed: readers | Outcome |
|---|---|---|---|---|
| 8690089 | 107, 128, 89 | 205, 184, 184 | 76, 104, 95 | |
| Each process measures the sites for itself | 90, 90, 91, 95, 91, 83 | 117, 119, 138, 118, 129 | 69, 77, 98, 87, 94 | The starting point |
| A: retries and the last units go only to sites that a fast stream has crossed, and late units at the end are repeated sooner | 70 | 125 | 84 | Dropped |
| B: A only while there are stragglers, which also count toward no limit and are not probed | 71, 69 | 124 | 117 | Dropped |
| An oracle: sites are drawn in proportion to their true rates | 32, 27 | 84, 74 | 83, 74 | Shows what shared knowledge can gain |
| Depots report their peak rate, and placement draws slow sites less often | 60, 69, 60, 59 | 107, 86, 104, 92 | 86, 79, 82, 78 | Chosen |

A and B were built on an earlier commit, which took 99 and 119 s for the writers alone. They fail because one transfer has about 30 chains with which to
measure 39 sites, and a chain's rate is that of its slower hop. A writer on 100 Mbit/s kept to sites of 8 and 17 Mbit/s, and never found those above 30.

A depot sees the streams of all writers. Its peak over 2 s was close to the true rate up to about 12 Mbit/s, and 12 to 24 Mbit/s for every faster site,
because nothing had filled those. On the unequal network of six sites it was 731 to 764, 86 and 51 Mbit/s, for links of 1,000, 100 and 50.

- **Only received stores count.** Socket buffers accept sent bytes faster than a slow link carries them.
- **A site's rate is the sum over its depots.** The maximum would make a site with 25 depots look 25 times slower. The sum can overestimate, which only restores equal weights.
- **It is a weight, with a dead zone of a factor of three.** The rate is a lower bound, so excluding a site would keep it low.

A lone `put` of 1.7 GiB on that network is unchanged within the noise of the emulator. Alternately, it took 24.6, 22.8, 20.1, 20.3, 21.2, 29.9 and 30.2 s with the
weights, and 22.0, 20.2, 22.5, 28.5, 21.8, 21.2 and 30.1 s without. Fast sites now fill before slow ones; the effect on a nearly full pool, and on repair, was not measured.

## What remains

- A cold cluster learns only after every writer has sent its first streams, and a restarted depot has forgotten its rate.
- In the mixed phase, readers start up to 50 streams each and starve the writers, whose limit falls to 10 to 20.
- The machine's cores are saturated for 20 to 60 s of that phase, largely by context switches among 145 processes. Its figures are upper bounds on the time.
- The managers share the full links, and lose their leader repeatedly in some runs. In the first run, before the emulator had priority and with all
  clients starting at once, some readers failed after a minute without a leader. No later run had a failure. How much of this is the CPU is not known.

## Wrong guesses

- **That 100 writers of 4 MiB had become slower than in the release.** They took 63 and 44 s against the release's 35 and 31 s, but the clients' processes
  were starving the emulator. With `bench/wan`'s command at nice 19 and one thread for each process, the same binary took 26 and 23 s. With a round
  trip of 1 ms, a later commit took 21.6, 23.4 and 20.3 s against 26.4, 25.9 and 24.5 s. A quarter of their requests still fail or are replaced.
- **That a read on a full link needs a longer silence timeout**, of twice the mean time for a block. It was part of A and B, and gained readers nothing.

With `many-writers`, the first release took 33.3 (34.9) s, against 24.5 (25.4) s now.
