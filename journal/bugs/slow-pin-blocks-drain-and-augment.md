# One pin to a slow site stopped every drain and most augments

- **Found by:** an independent tester (a model).
- **Symptom:** Beside 2,000 small files that waited for one link, a drain between idle sites moved nothing.
- **Cause:** A round gave up on a priority after 512 deferred tasks, always the same ones.
- **Fix:** It also offers a second range of 512, which moves through the queue, and stays where copies start.
- **Test:** `TestDeferredTasksHideNoOthersOfTheirPriority`.
- **Cost:** A round reads up to twice as many extents. The queue still holds only the 131,072 most urgent tasks.
