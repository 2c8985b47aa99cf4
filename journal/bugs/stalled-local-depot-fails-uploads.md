# One depot with a hung disk failed its site's uploads

**Found by** an independent tester (a model).

**Symptom.** With five healthy sites, every 3 MiB upload timed out when the syncs of the depot at the writer's site hung.

**Cause.** The depot still answered, so its hop was late only after twice the estimated sending time. With no goodput measured yet, that exceeded the timeout.

**Fix.** A hop without progress for a third of the timeout is late whatever the estimate. It goes on beside its replacement, which prefers another site: with eight hung depots at one site, the first version of the fix still timed out.

**Test.** `TestDepotWithHungSyncsIsReplacedWithinTheTimeout`.

**Cost.** Each new process still waits that third once for each such site. A sync that takes longer causes a duplicate transfer.
