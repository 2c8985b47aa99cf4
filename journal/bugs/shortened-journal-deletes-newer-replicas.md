# A truncated or older journal made a depot delete its newer replicas

- **Found by:** a model, from the journal's open items.
- **Symptom:** A depot started without the allocations of the missing frames, and deleted their files.
- **Cause:** Nothing recorded the journal's end, and a crash leaves unlisted data files too.
- **Fix:** After each synced write, the depot records the generation and offset in `end-of-journal`. It refuses to start with a journal that ends earlier, and deletes nothing. A running depot compares the last bytes that it wrote before each append, and writes a snapshot if they are gone.
- **Test:** `TestStoreWithoutTheTailOfItsJournalDeletesNothing` and `TestJournalThatIsOverwrittenWhileTheStoreRunsIsWrittenAgain`.
- **Cost:** One read and one unsynced write for each journal write (not measured). Such a depot needs an operator, also if only its last frame is damaged, or if it is a copy that was taken while the depot wrote. A restore that includes `end-of-journal` is a rollback of the whole directory.
