# Repair copied extents back to a depot that could not read them

- **Found by:** an independent tester (a model).
- **Symptom:** Every read of a pinned depot failed. After 3 W each extent still had two readable replicas, and two site failures lost some.
- **Cause:** The depot acknowledged new copies, which were listed as verified until the next audit.
- **Fix:** A depot with recent damage reads each new allocation back before it acknowledges it, for uploads too. After a failure it reports no free space until a test file reads back. The depot decides, because a repair can arrive before its heartbeat has reported the damage.
- **Test:** `TestDiskThatFailsReadsAcceptsNoAllocation`.
- **Cost:** For a week after any damage, or until it restarts, a depot reads what it stores. Not measured.
