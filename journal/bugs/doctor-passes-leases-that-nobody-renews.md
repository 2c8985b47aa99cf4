# `doctor` passed leases that nobody renewed

- **Found by:** an independent tester (a model).
- **Symptom:** With only empty managers running, `doctor` printed `leases ok`, and `status` showed no files.
- **Cause:** An empty catalog has no leased depot, so none was missing.
- **Fix:** `doctor` reports a lease problem if no manager that answers has a catalog, and such a manager refuses `status`.
- **Test:** `TestManagersWithoutACatalogAreALeaseProblem`.
- **Cost:** None.
