# A rename dropped the policy of the replaced file

- **Found by:** an independent tester (a model).
- **Symptom:** k, added replicas and pins were lost.
- **Cause:** Only commits inherited a policy.
- **Fix:** Moves and renames do too, for each file of a replaced tree.
- **Test:** `TestRenamedFileInheritsThePolicyOfTheReplacedOne`.
- **Cost:** The file is below its raised k until repair has copied it. Three more rows are read per replaced file. Not measured.
