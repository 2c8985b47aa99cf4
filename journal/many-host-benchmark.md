# A benchmark of sites with many hosts and hard disks

## Problem

Every earlier benchmark made a site one machine with its disks in memory, and the design grew around that. [A run on 200 machines](delivery-timeline.md) reached 10% of its
limit, but a cluster is too slow and too costly for trying ideas. The design needed the same shape on one machine, with a bound beside each result.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Hosts | `bench/wan` gives each host a link of its own, behind its site's. Packets within a site cross only the hosts' links | One emulated site for each depot, as the first reproduction did: a site then has no shared link |
| Disks | An image in memory with one head and an elevator, served through FUSE to a loop device with ext4 | The file-level model of `bench/links`, whose reads are free and which has no seeks. Capping a device, which has none either |
| Scale | Rates are a 40th of the real ones, so that a delivery fits one machine. It needs about ten cores, three of them for the emulator; with fewer, [the figures fall by half](figures-after-the-redesign.md). Extents have 4 MiB instead of 64, and a seek costs a 32nd of an extent in both | A seek of 10 ms at every rate. At 5 MB/s it would make random reads of 256 KiB look efficient |
| Balance | As in the main job, the writers' hosts, their site's link, the followers' links and the disks all reach their limits at about the same rate | |
| Bound of a write | The largest rate at which every byte reaches three sites, each limited by its link and by the sum of its depots | A bound from the actual placement, which would reward a bad one |
| Bound of a read | The maximum flow from the sites that have each extent | |
| Faults | The emulator changes a link's or a disk's rate while it runs. A lost site drops every packet | Killing processes, which answers with resets |

**What it does not show.** All depots share one page cache of 100 GB, so a follower that lags still reads from memory. Round trips within a site are 1 to 2 ms, the resolution of
the timers. A turn of a disk takes 0.85 s instead of 0.33, and a start and a tail of fixed length weigh far more in a run of one minute than in one of 50.

It agrees with the cluster. The release's `deliver` reaches 17% of the bound here and reached 10% there, and `spread` gives the 16% and about 50% that were known.

## The peers

MinIO 2025-01-20, SeaweedFS 4.18 and Garage run on the depot hosts of the six fast sites, with their data on the same disks. Each choice favors them. They leave out the slow sites, and use no TLS.
Their clients cut files into objects of the best size, spread requests over servers, learn of each object at once, and keep what they read in memory.

| Peer | Survives two lost sites by | Acknowledges after |
|---|---|---|
| MinIO | Four data and two parity shards, one at each site | Its write quorum of shards is synced |
| Garage | Three replicas in distinct zones | Two replicas are synced. Its metadata is in memory |
| SeaweedFS | Three replicas in distinct data centers | All three are written, with `fsync=true` in the request. Whether the other two sync was not checked. It runs without a filer, so it has no names and no tree |

Tuning, as the percentage of the bound that `deliver` reached in one run each, with `-scale 0.5 -duration 30s` on three cores of a busy machine:

| Requests of each client; object | MinIO | SeaweedFS | Garage |
|---|---|---|---|
| 4; 4 MiB | 32 | 28 | 24 |
| 8; 8 MiB | 40 | 39 | 29 |
| 8; 2 MiB | 39 | 41 | 30 |
| 16; 2 MiB | 41 | 54 | 31 |
| 16; 1 MiB | 39 | A write failed | 31 |
| 32; 2 MiB | | 38 | |
| 32; 1 MiB | | 61 | |

Garage's first server sends two copies through the writers' uplink, which caps it at 50%. MinIO sends 1.25 times the run. SeaweedFS writes to any site, which sends the other two, so nothing
in its design caps it here. **Twice that peer is therefore beyond the bound on this network.** Three cores were few for these runs too.

**What failed:** MinIO refused to start, because all addresses of one namespace look local; each server now has its own port. None of the peers can choose its source address, so each host has
a user ID with its own route.
