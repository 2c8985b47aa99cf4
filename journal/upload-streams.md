# How many chains an upload runs, and when it gives one up

One TCP stream carries about 260 Mbit/s at 80 ms, and a chain is idle for several round trips
between requests, so a fixed count cannot suit both 100 Mbit/s and 10 Gbit/s.

Unless noted, figures are single runs on the emulated network (`bench/wan`: 80 ms, 0.1% loss,
500 Mbit/s) on a heavily loaded 32-core machine. They show direction, not size.

## The stream limit

| Controller | Streams | 1 GiB put (link: 17.2 s) |
|---|---|---|
| +1 or -1 per transfer, by whether the average rate is above half of its best | swung between 4 and 40 every 6 s | 27.9 s, 25.5 s |
| Twice (completions per second x best duration), as in BBR | steady, 18 to 32 | 22.5 s, 21.3 s |

The first passed its unit test, which had no feedback delay. On a real path a change shows a whole
round later, and an integrator with that delay oscillates. The second computes a target instead.

I guessed that a higher gain would help when followers compete for the links. It does the opposite:
with the link's 50 ms queue, more flows mean more loss, timeouts and repeated bytes. A 2 GiB run with
three followers took 58.6 s with gain 2, 69.9 s with 3 (114% of the bytes sent) and 77.7 s with 4
(146%). On an idle machine, three runs each, gain 2 took 50.6, 42.0 and 41.2 s, and gain 1.5 took
51.0, 43.4 and 44.1 s.

## Timeouts

A fixed 1 s stall timeout and replacement of slow chains after 2 s suit a paused depot, but not a
full link. A trace showed healthy hops dropped after 1.14 s again and again, which matches one lost
SYN. The 2 GiB run with followers sent 137% and 108% of its bytes. With timeouts of at least twice
the typical transfer's duration it sent 101%. Slow chains are still replaced early at the end of an
upload, where one of them had added 3.7 s and repeating it delays nothing else.

Two more changes address the same cause and were not measured alone: a TCP dial is repeated after
300 ms, and the manager's confirmation timeout follows the stall timeout. All changes in this file
together, with the depot's and the reader's of the same period, on an idle machine:

| 2 GiB run, three followers | Delivery, s | Bytes sent |
|---|---|---|
| `baseline` | 62.8, 49.1, 52.1 | 113%, 103%, 101% |
| 129e746 | 51.2, 43.2, 42.1 | 100.4%, 100.4%, 100.0% |

A falsely suspected depot doubles the client's stall timeout. At first that decayed only with time.
With a tenth of 1,000 depots paused at any moment, small puts had a p99 of 5.8 s; a pause that ends
just after a timeout looks like a false suspicion, so the timeout could only climb. It now decays
with every successful hop.

## A paused depot

The client waited 1 s for it, and then the manager waited again at each registration and at the
commit. Now the client names its silent depots in the request. Time added to a 4 GiB put on an idle
machine, three runs: 1.66, 1.23 and 1.61 s at `baseline`; 1.20, 1.20 and 1.24 s at 96d1ce9.

## Leases of extents in flight

Leases were first refreshed only from the end of a store request, since an allocation does not exist
before it is synced. The scheduler's random fault test then lost replicas in about one run in ten:
the first hop had synced, and its lease ran out while a later hop was slow. Keys are now refreshed
from the start of the request.
