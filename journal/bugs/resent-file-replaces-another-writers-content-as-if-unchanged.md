# A file that was sent again replaced another writer's content as if unchanged

**Found by** an independent tester (a model).

**Symptom.** While `put` sent an unchanged file again for more replicas, another source saved that path with `--remove-source`. Its only copy went to the trash, and subscribers never got the final content.

**Cause.** The client decided `is_same_content` at its comparison, and the catalog applied it to whatever the path had at the commit.

**Fix.** The commit names the compared content in `same_content_id`. If the path has another, it is an ordinary replacement. The flag alone now only keeps a retention from being shortened.

**Test.** `TestResentFileIsUnchangedOnlyForTheComparedContent`.

**Cost.** One new protocol field, in catalog format 4. A file that an earlier client sends again is delivered twice.
