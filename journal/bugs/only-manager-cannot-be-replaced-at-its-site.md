# The only manager could not be replaced at its site

- **Found by:** an independent tester (a model).
- **Symptom:** With k = 1, `manager remove` refused although a ready standby ran at the same site.
- **Cause:** The check counted only the present voters, although the leader promotes a replacement first.
- **Fix:** It counts that replacement.
- **Test:** `TestOnlyManagerIsReplacedAtItsSite`.
- **Cost:** None.
