# Design journal

One file per decision: the problem, each option that was tried with its numbers, and the wrong guesses. Figures here are from the
time of the decision; the current ones are in [docs](../docs).

| Area | Entries |
|---|---|
| Bugs | [Fixed bugs, one file each](bugs)<br>[Open bugs and leads](open-leads.md)<br>[Documented exceptions](exceptions.md) |
| Evidence | [The baseline](baseline.md)<br>[Figures of the first release](first-release-figures.md)<br>[The fault run, and proof that its checks can fail](fault-run.md)<br>[Intermittent test failures](intermittent-tests.md)<br>[The time of the test suite](test-suite-time.md)<br>[Independent promise check](promise-check.md)<br>[Suspected bugs, and attempts to reproduce them](suspected-bugs.md)<br>[Running 1,000 nodes on one machine](local-cluster.md)<br>[Figures of the second release](second-release-figures.md)<br>[Forty sites on separate machines](forty-machines.md)<br>[Where the time of a delivery goes](delivery-timeline.md)<br>[Figures before the redesign of the data path](figures-before-the-redesign.md)<br>[Figures after it](figures-after-the-redesign.md)<br>[A benchmark of sites with many hosts and hard disks](many-host-benchmark.md)<br>[Where the time of a delivery goes, after the data path's redesign](delivery-timeline-redesign.md)<br>[CPU per byte on one machine](one-host-roofline.md)<br>[A delivery on 200 depots with early reads](delivery-timeline-followers.md)<br>[A check of rules, ageing and tasks](check-of-rules-and-tasks.md)<br>[A check of accounts, rates and the merged upload](check-of-accounts-and-rates.md) |
| Depots | [Block hash, block size and key hash](hash.md)<br>[The depot's store](depot-store.md)<br>[The depot's data path](depot-data-path.md)<br>[Compression on the wire](compression.md)<br>[Making a depot's answers true](depot-damage.md)<br>[A depot schedules its disk](disk-queue.md) |
| Consensus | [Raft library](raft-library.md)<br>[Election timer](elections.md)<br>[Restarting a manager with an untrusted disk](manager-restart.md)<br>[Shrinking the group](group-shrinking.md)<br>[A manager whose disk is full](manager-full-disk.md)<br>[Sharing a node among clients](overload.md)<br>[Rebuilding the catalog from a survivor or a backup](catalog-restore.md)<br>[A command that has exited 7 never takes effect later](command-validity.md)<br>[Activating a restore, and its modes](restore-activation.md)<br>[Restarting and replacing a manager with a large catalog](catalog-catch-up.md) |
| Catalog | [Listing an allocation only once](catalog-registration.md)<br>[Catalog speed and tail latency](catalog-speed.md)<br>[A namespace of trees](namespace.md)<br>[Migrating the catalog](catalog-migration.md)<br>[Finding a damaged catalog](catalog-digest.md)<br>[One rule for permissions, and a trash that frees only what is needed](permissions.md)<br>[Managers under load](managers-under-load.md)<br>[Staging and publishing outputs in the catalog](staged-outputs.md)<br>[Provenance is recorded, not read from names](provenance.md)<br>[The path of a protected directory stays reserved](reserved-paths.md)<br>[A restore of a tree that was removed file by file has a record](restore-records.md)<br>[A catalog of 30 million files](catalog-at-scale.md)<br>[Jobs of 2,000 ranks](ranks.md)<br>[Months in minutes](churn.md) |
| Renewal and repair | [Renewal scheme](renewal-scheme.md)<br>[Evidence of leases, lapses and downtime](lease-evidence.md)<br>[Heartbeats](heartbeats.md)<br>[Finding and committing the reconciler's work](reconciler.md)<br>[Admission, and making room for repair](admission.md)<br>[Pacing repair](repair-pacing.md)<br>[A leader that cannot reach depots](leader-reachability.md)<br>[Free placement or limited site combinations](placement.md)<br>[Moving replicas off the fast sites](background-moves.md)<br>[Knowing a new replica's lease when its proposer has stopped](leases-in-the-log.md)<br>[Deciding how much trash to purge](purge-accounting.md)<br>[Slots and hedged copies](hedged-repair.md)<br>[Users give way to a late repair](late-repair.md)<br>[Renewal without sweeps for uploads](leases-from-the-log.md)<br>[Repair on sites of many hosts](repair-on-many-hosts.md)<br>[Repair of millions of small replicas](repair-of-small-files.md)<br>[Which site sends a repair](repair-balance.md) |
| Rules and ageing | [Standing rules](standing-rules.md)<br>[Tasks](tasks.md)<br>[Ageing](ageing.md)<br>[Pacing background commands](pacing-background-commands.md) |
| Uploads | [How an upload's bytes reach k sites](replication-topology.md)<br>[How many chains an upload runs, and when it gives one up](upload-streams.md)<br>[What a repeated put may skip](put-rerun.md)<br>[Saving a run while it is written](watch.md)<br>[Freeing what a killed put leaves](orphans.md)<br>[The slowest small puts](put-latency.md)<br>[The round trips of a short command](round-trips.md)<br>[Trees of small files](small-files.md)<br>[Import](import.md)<br>[One hundred clients on full links](many-clients.md)<br>[One stream limit for put and get](stream-limit.md)<br>[One link layer](link-layer.md)<br>[Forty unequal sites](many-sites.md)<br>[Large extents, pulled and bound late](late-binding.md)<br>[What each part of the write path gains](write-path-trials.md)<br>[Whole trees, finished outputs and the removal of sources](finished-outputs.md)<br>[One version in each saved output](output-versions.md)<br>[Declared outputs in the client](declared-outputs-in-the-client.md)<br>[Spreading an upload over a site's hosts](spreading.md)<br>[One read of the source, through one descriptor](source-reads.md)<br>[One transfer on several hosts](shards.md)<br>[Short outputs of a live run](short-outputs.md)<br>[Moving an extent's blocks in order](extents-in-order.md)<br>[Slow disks and `put`](slow-disks-and-put.md)<br>[How much of the upload is duplication](one-upload-pipeline.md) |
| Downloads | [Download scheduling: streams, hedging and timeouts](download-scheduling.md)<br>[Rate limits, and naming a bottleneck](bottlenecks.md)<br>[Writing downloaded files](download-writes.md)<br>[Downloading to unusual destinations](download-destinations.md)<br>[The site cache](site-cache.md)<br>[One engine for reads, and caches that feed each other](read-path.md)<br>[Reading on starved cores](starved-cores.md)<br>[The change feed, and subscriptions](change-feed.md)<br>[Published outputs for readers, and records of deliveries](delivery-records.md)<br>[Reading from sites of many hosts](reading-from-many-hosts.md)<br>[Following a delivery](following-a-delivery.md) |
| Front ends and operation | [The mount](mount.md)<br>[Read leases, prefetching and streamed listings](read-leases.md)<br>[The S3 gateway](s3-gateway.md)<br>[Where a file's MD5 is computed](whole-file-checksums.md)<br>[Living within low limits](process-limits.md)<br>[Dashboard and cluster metrics](dashboard.md)<br>[Enrollment and revocation](enrollment.md)<br>[One read cache, and one rule for reading ahead](read-cache.md)<br>[Python without S3](python-agent.md)<br>[Hosts that reach only their own site](relays.md)<br>[Readers in place](readers-in-place.md)<br>[Python: only a clean close publishes, and trees run in Go](python-close-and-trees.md)<br>[No transfer waits for an MD5](md5-on-demand.md)<br>[Large files through streams, the gateway, the mount and Python](large-files-in-front-ends.md)<br>[Rates of the last hour, and the limiting link or disk](limiting-resource.md)<br>[Accounts without an admin](self-service-accounts.md) |
