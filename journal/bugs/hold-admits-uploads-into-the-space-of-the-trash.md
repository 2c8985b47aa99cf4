# During the hold, uploads were admitted into the space of the trash

- **Found by:** an independent tester (a model).
- **Symptom:** `status` offered that space. An admitted `put` saved 19 of 30 files, and exited 4 after its timeout, without naming the hold.
- **Cause:** Admission counted the trash as free, but the hold frees nothing.
- **Fix:** From catalog format 4, the trash does not count as free during the hold, and a refusal names `catalog release`.
- **Test:** `TestTrashIsNotFreeSpaceDuringTheHold`.
- **Cost:** Such an upload is refused at once, even if the hold would have ended before it needed the space.
