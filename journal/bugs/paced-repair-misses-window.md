# A light reader made repair miss its window

- **Found by:** an independent tester (a model).
- **Symptom:** With its sources at 2 of 12 sites and a reader of 2 kB/s there, repair took 159 s instead of 102 s. W was 120 s.
- **Cause:** A busy site was paced for the backlog divided by all online sites, whatever its own share.
- **Fix:** Each scan sums the backlog by source site and by target site with space, and a site is paced for at least its own sum.
- **Test:** `TestBacklogIsChargedToTheSitesThatCarryIt` and `TestBusySiteIsPacedByItsOwnBacklog`.
- **Cost:** Users at such sites share their link with more repair traffic. Not measured.
