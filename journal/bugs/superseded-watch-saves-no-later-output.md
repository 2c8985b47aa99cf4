# A superseded watch saved no later output, or replaced those of a later job

- **Found by:** independent testers (models).
- **Symptom:** If the `put` that had completed its root had other bytes under one of its names, such as `hostname`, a watch exited 6 and saved nothing more. If it had none yet, the watch replaced that job's outputs with those that it wrote or renamed afterwards.
- **Cause:** [One comparison](superseded-watch-overwrites-the-finished-run.md), before the new session, decided between ending and replacing everything.
- **Fix:** The watch remembers the paths that the other upload has saved, until its source has the same content there. It replaces and moves none of them, and saves all else. If it has skipped a file, it names that, leaves the run unfinished and exits 6. An output to which it may have added stays unfinished too.
- **Test:** `TestWatch/superseded_watch_saves_its_other_files`, `superseded_watch_replaces_no_later_output`, `superseded_watch_continues_a_put_of_its_source`.
- **Cost:** One map entry for each such path, and two listings for each rename while there is one. A watch with a conflict now makes a later job's run unfinished, until either command is repeated. It still exits 6 if two hosts merely share the name: the other version may be a later job's.
