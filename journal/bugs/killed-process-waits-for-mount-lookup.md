# A killed process waited for its lookup in the mount

- **Found by:** a model, from the journal's open items.
- **Symptom:** With the managers paused, `stat` outlived SIGKILL by 59 s. After the fix, by less than 1 s.
- **Cause:** Lookups ignore signals, and the kernel keeps a process until its request is answered.
- **Fix:** A lookup that waits checks every 250 ms whether its thread has SIGKILL pending. Listings, opens and reads are unchanged.
- **Test:** `TestKilledProcessDoesNotWaitForItsLookup`.
- **Cost:** One timer for each lookup; not measured.
