# A private output's successor was readable as NAME.tmp

- **Found by:** an independent tester (a model).
- **Symptom:** Colleagues read it until the rename.
- **Cause:** Only the rename inherited the mode.
- **Fix:** A new entry at or below `NAME.tmp` or `NAME.temp` inherits from its counterpart at `NAME`. Any other temporary name looks like a new public output.
- **Test:** `TestTemporaryNameInheritsChmodOfTheFinalName`.
- **Cost:** One lookup per such entry. Not measured.
