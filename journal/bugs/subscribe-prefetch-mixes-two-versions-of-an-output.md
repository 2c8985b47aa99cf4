# A prefetch mixed two versions of an output

- **Found by:** an independent tester (a model).
- **Symptom:** `--exec` got ten files of one version and one of the next.
- **Cause:** A prefetch wrote into the staging directory of a running delivery, also after that had got its name.
- **Fix:** The feed offers no prefetch for a directory whose delivery is running.
- **Test:** `TestPrefetchNeverChangesAnOutputThatIsBeingDelivered`.
- **Cost:** Files that are saved during that delivery are fetched only once their output is finished. Not measured.
