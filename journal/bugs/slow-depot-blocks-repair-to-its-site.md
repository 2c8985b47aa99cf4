# A slow depot delayed repair to the fast depots of its site

- **Found by:** an independent tester (a model).
- **Symptom:** The only possible site had a fast depot, and one with `--bwlimit 1MB`. After 1.2 W, 6 of 32 extents were below k, and the fast depot was idle.
- **Cause:** The window was the site's. The slow depot was given what the fast one had earned, and its queue then kept all copies from the site.
- **Fix:** Each depot also has its own window. For a repair, the site's window omits the longest queue that a depot needs more than 3 s for.
- **Test:** `TestSlowDepotTakesNoRepairFromAnotherAtItsSite`.
- **Cost:** A site with a slow link and several depots may have twice as many bytes queued. The slow depot still gets one batch of 16 MiB at a time.
