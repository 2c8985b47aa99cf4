# Managers that reached no member of a recovered group kept serving and freeing

- **Found by:** a model, from the journal's open items.
- **Symptom:** A majority that was cut off from the survivor, but not from the depots, acknowledged changes, and its `trash empty` deleted files that the recovered catalog lists.
- **Cause:** Only a member could tell them of the new epoch, and a free named no epoch.
- **Fix:** A manager's requests name its epoch, and a depot refuses the frees of an earlier one. Each manager asks depots at five sites every 3 s, and refuses users while two report running managers of a later epoch, or refuse it as revoked. It keeps renewing. The manager lists of an earlier epoch no longer outvote those of the new one.
- **Test:** `TestManagersThatAreCutOffFromARecoveredGroupFreeNothingAndStopServing`, `TestFenceRefusesTheFreesOfAnEarlierEpochForOneLease` and `TestOneSiteCannotSupersedeACatalog`.
- **Cost:** Five small requests every 3 s from each manager. After an abandoned recovery, depots return space only as leases end, for up to L. Such managers still serve for a few seconds. A depot that has never heard of the new epoch cannot know, and obeys them.
- **Rejected:** exiting on a depot's word, or refusing users because of a stored epoch. A lender, or an abandoned recovery, could then stop the working catalog.
