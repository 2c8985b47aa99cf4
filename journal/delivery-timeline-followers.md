# Where the time of a delivery goes, with followers that read ahead of the disks

**Question for a cluster:** [the second run](delivery-timeline-redesign.md) on 200 depots delivered 34.4 GB in 91 s, 60% of its limit. Since then, followers read extents while depots still store them,
caches no longer relay what one reader needs, an extent's blocks move in order, idle disks write fills while they arrive, and slow sites no longer relay.
What do these gain on 200 depots with their own kernels and disks, and what is the bottleneck now? One machine cannot answer it: its cores cannot serve 200 depots at these rates,
and all of them would share one kernel and page cache.
