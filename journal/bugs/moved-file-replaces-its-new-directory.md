# A moved file replaced its new directory

**Found by:** an independent tester (a model).

**Symptom:** After `mv work/* results/; rmdir work` between two jobs, four of five saved files left `results/`.

**Cause:** The catalog has no inode numbers of directories, so the move of one file was widened to a rename of its directory, which displaced the existing one.

**Fix:** A rename that no watch has seen merges into an existing directory, unless the old name is the temporary form of the new one.

**Test:** `TestWatch/moved_file_joins_an_existing_directory`.

**Cost:** A real replacement under an unrelated name, made while no watch runs, keeps the old files.
