# `get --partial` omitted an output that was published meanwhile

- **Found by:** an independent tester (a model).
- **Symptom:** An output that was staged at the start, and published during the download, was not delivered. `get` exited 0.
- **Cause:** It was in neither the listing of the published files nor the later one of the staged trees.
- **Fix:** The names of the staged outputs are listed first. Each that the first listing has not shown is looked up at the end, and downloaded if it is published.
- **Test:** `TestPartialGetDeliversAnOutputThatIsPublishedMeanwhile`.
- **Cost:** With `--partial`, one listing for each staging directory, and one lookup for each staged output.
