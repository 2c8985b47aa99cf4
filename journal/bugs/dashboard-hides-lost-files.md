# The dashboard hid lost files

- **Symptom:** With 13,111 lost files, a directory with 655 of them had no mark. Paging the list while it was counted skipped 1,451. *Find* missed a name typed as displayed, or with an accent in the other Unicode form.
- **Cause:** A directory page looked only at the 2,000 worst files. An incomplete count is a subset of the ranking, so later files came before the cursor. *Find* compared raw bytes.
- **Fix:** The manager sums the damage below each row of the page. The list has no next page until the count is complete, and its cursor carries a rank, by which a page says how many files have come before it since; `status --files` fails in both cases. *Find* compares the displayed text in form NFKD, for each name of a path.
- **Not chosen:** Paging the whole list for each directory page, which sends every path every 3 s.
- **Tests:** `TestSumOfDamageCoversMoreFilesThanAPage`, `TestNoDamagedFileIsSkippedSilentlyWhileTheCountGrows`, `TestFindMatchesANameAsDisplayedAndInEitherUnicodeForm`.
- **Cost:** A directory page looks up the path of every damaged file: 0.22 s with 13,111, once. It therefore refreshes after ten times its load time, as a large exNode does.
