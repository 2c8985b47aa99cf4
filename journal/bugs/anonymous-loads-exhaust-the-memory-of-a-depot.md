# Anonymous loads exhausted the memory of a depot

- **Found by:** an independent tester (a model).
- **Symptom:** About 370 unfinished load requests of 1.9 MB, with no certificate or key, killed a depot that was limited to 1 GiB.
- **Cause:** The memory budget covered only RPC paths, but loads and cached loads also read their whole request into memory.
- **Fix:** The depot names these endpoints and their limits in `transport.Limits`. A large anonymous request is refused without waiting, because HTTP/2 would buffer its body meanwhile. A first attempt made `fairqueue.Acquire` succeed with an ended context, which kept its callers' loops from ending; `TryAcquire` replaced that.
- **Test:** `TestAnonymousLoadsShareOneCallersMemory`.
- **Cost:** Loads of over 565 items can be refused under overload. The project's clients send at most 512.
