# `status` admitted uploads without k managers

- **Found by:** an independent tester (a model).
- **Symptom:** With one of three managers down, every `put` exited 4, and `status` offered 100 GiB.
- **Cause:** It asked only the depots' admission rule.
- **Fix:** It also applies the upload's check of the managers' sites.
- **Test:** `TestStatusOffersNoRoomWithFewerThanKManagerSites`.
- **Cost:** None.
