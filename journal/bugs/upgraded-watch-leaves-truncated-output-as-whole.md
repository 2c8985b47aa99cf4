# An upgraded watch left a truncated output as whole

- **Found by:** an independent tester (a model).
- **Symptom:** A watch of the third or fourth release had saved half of `chk_2`. Its successor closed the run with that half under the final name.
- **Cause:** The close renamed only what the old watch had marked, and on a local disk it marked nothing.
- **Fix:** The close also renames what an unfinished upload of those releases has saved at the path of an output that is still staged. Letting the new attempt inherit the old one's start was rejected: it would publish a killed job's leftover.
- **Test:** `TestUnmarkedOutputOfAnEarlierReleaseIsIncompleteIfItsSourceHasChanged`.
- **Cost:** Such an output ends as two incomplete versions, although the later one may be whole.
