# A copy that ran during `trim --site` was listed there afterwards

- **Found by:** an independent tester (a model).
- **Symptom:** `trim --site` exited 0 while an `augment` to that site was copying. `stat` then listed replicas there, for about 0.1 s until they were trimmed again. Nothing was lost.
- **Cause:** `trim` waits only for listed replicas, and the catalog listed a copy without regard to the file's excluded sites.
- **Fix:** The leader marks each copy that is neither a repair, nor a move that makes room, nor planned for an excluded site. The catalog frees such a copy if its site has been excluded meanwhile.
  A running repair is still listed and then moved, because k comes first.
- **Rejected,** from reading the code: refusing a copy at an excluded site if k verified replicas are listed. The catalog does not know which depots are down, so that would refuse the repairs that need such a site.
- **Test:** `TestCopyAboveKIsFreedAfterATrimOfItsSite`, `TestRepairIsListedAfterATrimOfItsSite` and `TestCopyForAPinIsNotListedAfterATrimOfItsSite`.
- **Cost:** One field in a command of format 4.
