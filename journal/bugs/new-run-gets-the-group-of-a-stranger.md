# A new run got a stranger's group

- **Found by:** an independent tester (a model).
- **Symptom:** A run of mode 750 was readable by the group of an earlier directory at its path.
- **Cause:** Being allowed to search the former directory sufficed to inherit its group.
- **Fix:** Only its owner and members inherit the group.
- **Test:** `TestNewTreeDoesNotInheritTheGroupOfAnUnrelatedUser`.
- **Cost:** None known.
- **Follow-up:** a second tester (a model) found that the run then had no group. It inherits its parent's: `TestTreeAtAnUnrelatedUsersFormerPathInheritsTheParentsGroup`.
