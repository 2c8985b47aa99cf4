# A multipart overwrite lowered k

- **Found by:** an independent tester (a model).
- **Symptom:** A file with k = 5 had k = 3 after `aws s3 cp` of over 8 MiB.
- **Cause:** Parts were saved with the default k, and the object took the k of its parts.
- **Fix:** A new upload takes a higher k from the object at its key. The completion looks again, and copies the parts whose k is lower. The catalog aborts a completion that would still lower k. `Client.Concatenate` keeps its documented policy unless `KeepMinReplicas` is set.
- **Test:** `TestMultipartDurability`.
- **Cost:** One or two more lookups at the start and one at the completion, and a field of `ConcatenateRequest`. Not measured.
