# `rule ls` showed the sizes of private files

- **Found by:** an independent tester (a model).
- **Symptom:** A rule for a path below a directory that its owner may not search showed the size of each file saved there, as a gap.
- **Cause:** A gap was checked only against the directories from the rule's path down.
- **Fix:** While the owner cannot reach the rule's path, the listing has one gap without a size, whatever is or is not there. The stored gaps stay, because they make the rule scan again.
- **Test:** `TestRuleShowsNothingOfWhatItsOwnerCannotReach`.
- **Cost:** One lookup for each listed rule.
