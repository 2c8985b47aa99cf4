# Python's `put`, `get` and `copy` took an existing name for a pattern

- **Found by:** an independent tester (a model).
- **Symptom:** `put("flux_[OIII].fits", ...)` saved `flux_O.fits` instead. `get` and `copy` of such a file made its destination a directory. A recursive `put` of a list skipped a missing member.
- **Cause:** fsspec takes each name with a bracket for a pattern, both when it lists local sources and when it derives destinations.
- **Fix:** `pair_paths` derives the sources and destinations, and fsspec gets two lists. In 852 combinations of other arguments the results equalled fsspec's, except that a recursive `put` of a list now accepts a pattern without matches, as `get` does.
- **Test:** `test_existing_name_is_no_pattern`, `test_missing_member_of_a_list_is_an_error`.
- **Cost:** One more request for a remote pattern. The package repeats fsspec's rules for destinations.
