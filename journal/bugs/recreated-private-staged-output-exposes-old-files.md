# A staged output that was created again exposed its old files

- **Found by:** an independent tester (a model).
- **Symptom:** A job deleted a staged output of mode 700, and created it again with mode 755. Other members read the old files with `get --partial`, and in `.plt1.~incomplete~`.
- **Cause:** A staged directory always took the mode of its source, but its stale entries were discarded only before the seal.
- **Fix:** A staged directory with entries does not open. Before the seal, the client discards stale entries first, and then sends the modes with `has_no_stale_entries`.
- **Test:** `TestStagedDirectoryOpensOnlyOnceItsStaleEntriesAreGone`, and `TestOutputThatIsCreatedAgainIsPublishedWithItsNewMode` for the client.
- **Cost:** An output whose source is opened while it is staged opens to others only at its publication, and not at all under a client of the fifth release.
