# A put replaced a symlink to a directory

**Found by:** an independent tester (a model).

**Symptom:** `put log /runs/latest` left a regular file in place of the link.

**Cause:** A final symlink was followed only for a tree or before a slash.

**Fix:** It is also followed if it leads to a directory.

**Test:** `TestWatch/put_follows_a_link_to_a_directory`.

**Cost:** More lookups if the destination is a symlink; not measured.
