# A subscription withheld a half-written file with no notice

- **Found by:** an independent tester (a model).
- **Symptom:** The file of a failed job never arrived, and nothing said why.
- **Cause:** A marked file was postponed silently.
- **Fix:** It is named once, with its marks, if one of their uploads is not active.
- **Test:** `TestSubscriberSaysOnceThatItWithholdsAMarkedFile`.
- **Cost:** None.
