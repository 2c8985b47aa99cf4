# A put took over a directory with a similar name

**Found by:** an independent tester (a model).

**Symptom:** A `put` of a tree with `spectra/` moved or discarded an unfinished remote `spectra_new/`, with exit 0.

**Cause:** Any unfinished remote directory without a source was matched to a local one by a temporary word in its name. One that the patterns left out also counted as having no source.

**Fix:** Without a shared file version, only `NAME.tmp` and `NAME.temp` match, and not while only other uploads are saving into them. Excluded entries are never candidates.

**Test:** `TestWatch/similar_name_is_no_rename`, `TestWatch/name_moves_no_directory_of_an_active_upload`.

**Cost:** A `NAME.part/` that is renamed after a kill, with none of its saved files unchanged, stays under its old name.
