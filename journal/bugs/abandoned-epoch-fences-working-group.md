# Depots that had heard of an abandoned restore refused the frees of the working group

- **Found by:** a model, from the cost of an earlier fix.
- **Symptom:** After an abandoned restore with a higher epoch had run, removed files returned no space for L, and again after each restart of a depot.
- **Cause:** Depots keep the highest epoch that they have heard of. The working group stopped the rival, but kept its own lower epoch.
- **Fix:** A member that stops a rival records its epoch in `membership`, and passes it to the others. They name that epoch to the depots, and the next rebuild exceeds it.
- **Test:** `TestDepotsThatHeardOfAnAbandonedRestoreFreeForTheWorkingGroup`.
- **Cost:** One field in the membership file and in the status between managers. A rival that reaches depots but never a member looks like an intended recovery, and still fences the group.
