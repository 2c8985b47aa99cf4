# The audit log omitted `manager remove`, and what a drain selected

- **Found by:** an independent tester (a model).
- **Symptom:** `manager remove` wrote no line, and that of `drain` named no depot or site.
- **Cause:** The first is no command of the catalog, and the selection of the second was not among the logged fields.
- **Fix:** The first writes `remove_manager`, and the second has `site`, `node_name` or `depot_id`.
- **Test:** `TestDrainAndManagerRemovalNameTheirNodes`.
- **Cost:** None.
