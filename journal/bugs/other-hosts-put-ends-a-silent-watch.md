# Another host's `put` ended a silent watch

- **Found by:** an independent tester (a model).
- **Symptom:** A watch was suspended for 15 s while another `put` saved into its root. It then exited 6, and the run read as whole without its later outputs.
- **Cause:** The catalog ends a silent upload whose root another has completed. The client took that for `uploads abort`.
- **Fix:** The catalog keeps a tombstone of such an upload and says so in its rejection. The client opens a new upload, as after an expiry.
- **Test:** `TestWatch/silent_watch_outlasts_another_put`.
- **Cost:** One tombstone for each superseded upload. Until the watch continues, the run reads as the other `put` has left it: a suspended watch looks like the killed job that such a `put` must finish.
