# Python's failed `get` left temporary files

- **Found by:** an independent tester (a model).
- **Symptom:** Empty `.depotfs-*` files stayed after a `get` of several files had raised.
- **Cause:** The threads of the other files removed them, but the process could end first.
- **Fix:** A cancelled call removes them before it raises, and creates no more.
- **Test:** `test_cancelled_transfer_keeps_its_destination`.
- **Cost:** None.
