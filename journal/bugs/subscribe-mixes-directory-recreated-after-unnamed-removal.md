# A directory was mixed with its successor after an unnamed removal

- **Found by:** an independent tester (a model).
- **Symptom:** After a `chmod`, a `group add` or a restart of the managers, the copy had outputs of two runs.
- **Cause:** An unnamed removal was remembered for one poll, so a later successor was taken for a new directory.
- **Fix:** Before the next poll, the copy's directories in that tree are looked up, and the absent ones become vacancies. Taking every later directory for a successor was rejected: it would retire copies that have just followed a rename.
- **Test:** `TestSubscriberRemembersARemovalThatNoManagerNames`, `TestDirectoryThatWasReplacedWhileItsParentWasPrivateIsRetired`.
- **Cost:** One walk of those local directories, without directory outputs, after each poll with an unnamed removal. Not measured.
