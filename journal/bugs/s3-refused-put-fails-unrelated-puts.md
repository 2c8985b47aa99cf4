# One refused PUT failed all the others in progress

- **Found by:** an independent tester (a model).
- **Symptom:** Beside an overwrite whose k could not be met, PUTs of other keys got 507, and some of those were saved.
- **Cause:** The catalog refuses a whole request by its highest k. That refusal ended the shared session, whose cause every waiting caller took as its own result.
- **Fix:** After a refusal each caller retries its update alone, and the session stays open. A caller gets only the outcome of its own request, which the end of the session does not cancel.
- **Test:** `TestRefusalInSharedSessionFailsOnlyItsUpdate`.
- **Cost:** While all commits are refused, each waiting write sends its own request, about once a second. Not measured.
