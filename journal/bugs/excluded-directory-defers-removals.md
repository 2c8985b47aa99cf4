# An excluded directory deferred all removals

- **Found by:** a model, by reading the code.
- **Symptom:** `--remove-source` listed excluded trees, and kept all sources until the end if one had a second path.
- **Cause:** The search for repeated directories ignored the patterns.
- **Fix:** It applies them.
- **Test:** `TestOverlapInAnExcludedDirectoryIsIgnored`.
- **Cost:** None.
