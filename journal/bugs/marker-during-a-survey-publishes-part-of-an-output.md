# A marker during a survey published a part of an output

**Found by:** an independent tester (a model).

**Symptom:** The job wrote its last file and its marker between the listing of the output and the lookup of that marker. The output was published without the file.

**Cause:** The marker was read only after the entries.

**Fix:** `surveyOutput` reads it before and after, and ignores one that has changed.

**Test:** `TestSources/marker_during_a_survey`.

**Cost:** One more lookup for each survey.
