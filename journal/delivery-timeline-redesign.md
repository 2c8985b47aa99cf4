# Where the time of a delivery goes, after the data path's redesign

**Question for a cluster:** [the first run](delivery-timeline.md) on 200 depots reached 10% of its limit, because most disks were idle. Placement, replication,
reads and a depot's disk access have changed since. Do they now use 200 disks at once, what is busy instead, and what does the loss of two sites at peak cost?
One machine cannot answer it: its cores cannot serve 200 depots at these rates, and all of them would share one kernel and page cache.
