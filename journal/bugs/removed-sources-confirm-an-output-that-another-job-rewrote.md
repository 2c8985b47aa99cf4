# Removed sources confirmed an output that another job had rewritten

- **Found by:** an independent tester (a model).
- **Symptom:** Watch A removed `plt1/{r0,r1}`, and another job wrote `plt1/r0` again. When A ended, `get` exited 0 with files of both. No release had this.
- **Cause:** A confirmed the names in its log of removals, and checked only that the local directory was unchanged.
- **Fix:** It lists the remote output first, and confirms nothing there if a removed path has other content.
- **Test:** `TestWatch/removed_sources_confirm_no_rewrite`.
- **Cost:** One listing of each emptied output that is unfinished at the end. An overwrite that is committed later is [handled by its own watch](removed-sources-confirm-a-declared-rewrite.md).
