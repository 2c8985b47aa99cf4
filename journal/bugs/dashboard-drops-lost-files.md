# Lost files vanished from the dashboard during a repair

- **Found by:** an independent tester (a model).
- **Symptom:** For up to 15 s it showed none, beside "97% done" or "No backlog".
- **Cause:** A change of the unusable depots discarded the full count, and the repair card ignored that its replacement was partial.
- **Fix:** The last full count stands, marked as partial, while it has more lost extents and none of its depots has returned. The card shows no progress from a partial count.
- **Test:** `TestLostExtentsStayCountedWhenAnotherDepotFails`, `TestRepairCardShowsNoProgressFromAPartialCount`. The browser scenario was not repeated.
- **Cost:** None.
