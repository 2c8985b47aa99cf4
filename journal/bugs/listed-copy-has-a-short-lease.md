# A repair's copy was listed with a short lease

- **Found by:** a model, from reading the code.
- **Symptom:** If its depot or every manager became unreachable just after the commit, the replica lasted 2 T instead of at least L/3.
- **Cause:** The leader extended the lease only after the commit.
- **Fix:** It extends it as part of the confirmation.
- **Test:** `TestCopyHasTheLongestLeaseBeforeItIsListed`.
- **Cost:** One more sync of the target precedes the commit. A confirmed copy whose commit fails keeps its space for L, unless a repair needs it.
