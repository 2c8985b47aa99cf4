# Design journal

Each entry has a problem, every option that was tried with its numbers, and the wrong guesses. Its figures are from the time of the decision; the current ones are in
[performance](../docs/performance.md). Each fixed bug has a file in [bugs](bugs).

## Depots

| Decision | Entries |
|---|---|
| Verify 64 KiB blocks against one digest for each extent | [hash](hash.md) |
| Store allocations as files, small ones in packs, with a journal of leases | [depot store](depot-store.md), [depot data path](depot-data-path.md) |
| Keep absent, corrupt and unknown apart | [depot damage](depot-damage.md) |
| Let a depot schedule its disk in long turns | [disk queue](disk-queue.md), [slow disks and put](slow-disks-and-put.md) |
| Compress on the wire only | [compression](compression.md) |

## Consensus

| Decision | Entries |
|---|---|
| Run one Raft group, with timeouts that follow the load | [raft library](raft-library.md), [elections](elections.md), [managers under load](managers-under-load.md), [overload](overload.md), [stalled streams](stalled-streams.md) |
| Trust no disk after a restart | [manager restart](manager-restart.md), [catalog digest](catalog-digest.md), [manager full disk](manager-full-disk.md) |
| Shrink the group, and move the leader to where it reaches the depots | [group shrinking](group-shrinking.md), [leader reachability](leader-reachability.md) |
| Give each command a validity period | [command validity](command-validity.md) |
| Activate a restore with the promise of most depot sites | [catalog restore](catalog-restore.md), [restore activation](restore-activation.md), [depot quorum](depot-quorum.md) |
| Catch up with table files | [catalog catch up](catalog-catch-up.md) |

## Catalog

| Decision | Entries |
|---|---|
| Key entries by their parent, and migrate in place | [namespace](namespace.md), [catalog migration](catalog-migration.md) |
| List an allocation only once | [catalog registration](catalog-registration.md), [orphans](orphans.md) |
| Keep the cost of a command independent of the catalog and of other uploads | [catalog speed](catalog-speed.md), [catalog at scale](catalog-at-scale.md), [ranks](ranks.md), [churn](churn.md) |
| Split the catalog into layers, by what each protects | [catalog packages](catalog-packages.md) |
| Check permissions by one rule, and reserve protected paths | [permissions](permissions.md), [reserved paths](reserved-paths.md), [staged access](staged-access.md) |
| Reject a command that panics or fails an invariant | [failed commands](failed-commands.md) |
| Record provenance and restores, instead of inferring them | [provenance](provenance.md), [restore records](restore-records.md) |

## Renewal and repair

| Decision | Entries |
|---|---|
| Renew by sweeps, from every manager, without consensus | [renewal scheme](renewal-scheme.md), [lease evidence](lease-evidence.md), [heartbeats](heartbeats.md) |
| Learn new leases from the log | [leases in the log](leases-in-the-log.md), [leases from the log](leases-from-the-log.md) |
| Admit only what can be repaired, and purge only what is needed | [admission](admission.md), [purge accounting](purge-accounting.md), [purge decision](purge-decision.md) |
| Place freely, at distinct sites | [placement](placement.md), [background moves](background-moves.md) |
| Reconcile every extent toward its policy | [reconciler](reconciler.md), [repair of small files](repair-of-small-files.md), [reconcile packages](reconcile-packages.md) |
| Pace repair by its deadline, hedge slow copies, and let users give way | [repair pacing](repair-pacing.md), [hedged repair](hedged-repair.md), [late repair](late-repair.md) |
| Repair through all hosts and uplinks | [repair on many hosts](repair-on-many-hosts.md), [repair balance](repair-balance.md) |
| Run rules, ageing and augments as paced tasks | [standing rules](standing-rules.md), [tasks](tasks.md), [task order](task-order.md), [ageing](ageing.md), [pacing background commands](pacing-background-commands.md) |

## Uploads

| Decision | Entries |
|---|---|
| Send each byte once, and let other sites pull it | [replication topology](replication-topology.md), [late binding](late-binding.md), [write path trials](write-path-trials.md), [extents in order](extents-in-order.md), [many sites](many-sites.md) |
| Spread an upload over a site's hosts | [spreading](spreading.md), [forgetting a brief rate](forgetting-a-brief-rate.md) |
| Size streams from the measured queue | [link layer](link-layer.md), [upload streams](upload-streams.md), [stream limit](stream-limit.md), [many clients](many-clients.md), [forty sites on one machine](forty-sites-on-one-machine.md) |
| Publish outputs on a declared signal | [the publication check](publication-check.md), [run histories](run-histories.md), [staged outputs](staged-outputs.md), [declared outputs in the client](declared-outputs-in-the-client.md), [short outputs](short-outputs.md), [signals and sources](signals-and-sources.md) |
| Abandoned: infer outputs from names, inodes and times | [watch](watch.md), [finished outputs](finished-outputs.md), [output versions](output-versions.md) |
| Read the source once, and wait for no MD5 | [source reads](source-reads.md), [md5 on demand](md5-on-demand.md), [whole file checksums](whole-file-checksums.md) |
| Re-read the replicas before a repeated `put` skips a file | [put rerun](put-rerun.md) |
| Divide a transfer by path and offset | [shards](shards.md) |
| Batch small files, and save round trips | [small files](small-files.md), [round trips](round-trips.md), [put latency](put-latency.md) |
| Import from depot to depot | [import](import.md) |
| Keep the upload's separate paths | [one upload pipeline](one-upload-pipeline.md) |

## Downloads

| Decision | Entries |
|---|---|
| Use one engine for all reads | [read path](read-path.md), [download scheduling](download-scheduling.md), [reading from many hosts](reading-from-many-hosts.md), [starved cores](starved-cores.md) |
| Let followers read ahead of the commit | [following a delivery](following-a-delivery.md) |
| Share a load through the site's depots | [site cache](site-cache.md) |
| Name a file only once it is verified and synced | [download writes](download-writes.md), [download destinations](download-destinations.md), [cost per file](download-cost-per-file.md) |
| Follow a change feed, and record what was delivered | [change feed](change-feed.md), [delivery records](delivery-records.md), [labels of copies](labels-of-copies.md) |

## Front ends and operation

| Decision | Entries |
|---|---|
| List what is unfinished, and know no data format | [readers in place](readers-in-place.md), [what a listing promises](what-a-listing-promises.md) |
| Cache names under leases, and bytes by content | [mount](mount.md), [read leases](read-leases.md), [read cache](read-cache.md), [large files in front ends](large-files-in-front-ends.md) |
| Keep the S3 gateway stateless | [s3 gateway](s3-gateway.md) |
| Serve Python through an agent, and publish only on a clean close | [python agent](python-agent.md), [python close and trees](python-close-and-trees.md) |
| Enrol with tokens, and let users add their devices | [enrollment](enrollment.md), [self service accounts](self-service-accounts.md) |
| Tunnel through a site's depots | [relays](relays.md) |
| Measure what limits a transfer | [bottlenecks](bottlenecks.md), [limiting resource](limiting-resource.md), [dashboard](dashboard.md) |
| Fit a process's limits | [process limits](process-limits.md) |

## Evidence

| Question | Entries |
|---|---|
| Where does the time of a delivery go? | [baseline](baseline.md), [delivery timeline](delivery-timeline.md), [delivery timeline redesign](delivery-timeline-redesign.md), [delivery timeline followers](delivery-timeline-followers.md), [delivery timeline final](delivery-timeline-final.md), [one host roofline](one-host-roofline.md) |
| What did each version reach? | [cost of format 6](cost-of-format-6.md), [first release figures](first-release-figures.md), [second release figures](second-release-figures.md), [forty machines](forty-machines.md), [figures before the redesign](figures-before-the-redesign.md), [figures after the redesign](figures-after-the-redesign.md), [final figures](final-figures.md) |
| How are sites emulated? | [local cluster](local-cluster.md), [many host benchmark](many-host-benchmark.md) |
| Do the promises hold? | [fault run](fault-run.md), [promise check](promise-check.md), [check of rules and tasks](check-of-rules-and-tasks.md), [check of accounts and rates](check-of-accounts-and-rates.md), [last check](last-check.md) |
| Why is the source not smaller? | [code size](code-size.md), [data path](size-of-the-data-path.md), [downloads](size-of-the-download-code.md), [front ends](size-of-the-front-ends.md), [managers](size-of-managers-and-nodes.md) |
| Which version does a local copy have? | [version of a local copy](version-of-a-local-copy.md) |
| Do upgrades keep everything? | [upgrades](upgrades.md) |
| Why did tests fail, or take long? | [intermittent tests](intermittent-tests.md), [test suite time](test-suite-time.md) |
| What is open? | [open leads](open-leads.md), [suspected bugs](suspected-bugs.md), [exceptions](exceptions.md) |
