# Where the time of a delivery goes

**Question for a cluster:** with 200 depots that each have their own kernel, disk and link, which machines are busy during a delivery, and
what do the others wait for? One machine cannot answer it, because all its depots share one page cache, one disk and the same cores.
