# One include pattern killed a majority of the managers

- **Found by:** an independent tester (a model).
- **Symptom:** `get --include` with 43,000 `{,}` groups made two of three managers run out of memory. With 40 groups, cores stayed busy after the client had ended.
- **Cause:** Managers match a client's patterns with doublestar, which tries every combination of alternatives and copies the glob for each group. Nothing bounded either, and the listing ignored its context.
- **Fix:** `NewFilter` computes the size of the expansions, and refuses over 1 MiB. A listing checks its context at each entry and ends a filtered page after 5 s. It leaves to the client any entry whose match could take long. Translating globs to RE2 was not tried, because it risks changing what existing patterns select.
- **Test:** `pattern/cost_test.go`, `TestListingBoundsTheWorkOfItsPatterns`.
- **Cost:** Larger selections must be split. The time of the checks is not measured.
