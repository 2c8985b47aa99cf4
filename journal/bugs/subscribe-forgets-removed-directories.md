# A subscription forgot all but 4,096 removed directories

- **Found by:** a model.
- **Symptom:** Shown in the test: after a restart, the successor of an older removed directory was mixed with its copy. The manual listed this as a limit.
- **Cause:** The position stored only the latest vacancies.
- **Fix:** It stores all. From 4,096 on, those whose copies the user has deleted are dropped.
- **Test:** `TestRestartKeepsEveryVacancyThatHasACopy`.
- **Cost:** `position.json` has an entry for each removed directory whose copy is kept. Not measured.
