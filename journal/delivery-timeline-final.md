# Where the time of a delivery goes, beside the release

**Question for a cluster:** [the third run](delivery-timeline-followers.md) on 200 depots delivered 34.4 GB in 69.7 s at b6d38bef. The data path has changed since, and the release never ran
in alternation on the same machines. What does the final code reach there, beside the release, with two sites lost, and when it delivers by rules?
One machine cannot answer it: its cores cannot serve 200 depots at these rates, and all of them would share one kernel and page cache.
