# Repair waited for a slow pinned site

- **Found by:** an independent tester (a model).
- **Symptom:** 30 of 40 extents were below k after 2 W, beside four idle sites.
- **Cause:** A copy that waited for the pinned site's link counted toward the target, so no other site was tried.
- **Fix:** For an extent below k, only a copy that has started counts. The pin is served afterwards.
- **Test:** `TestRepairDoesNotWaitForTheLinkOfAPinnedSite`.
- **Cost:** Such an extent is copied twice, and the first copy is then removed. Not measured.
