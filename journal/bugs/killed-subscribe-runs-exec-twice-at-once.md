# A restarted subscription ran `--exec` beside its interrupted run

- **Found by:** an independent tester (a model).
- **Symptom:** After SIGKILL, or SIGTERM with a shell script, two runs wrote one result.
- **Cause:** Only the direct child was signalled, and the next start could not see a survivor.
- **Fix:** The program gets its own process group, which a stop signals, and inherits a lock for which the next run waits.
- **Test:** `testInterruptedProgramEndsBeforeItsRepetition`.
- **Cost:** The program cannot read the terminal, and a signal to the subscription's process group no longer reaches it directly.
- **Limit:** A daemon that an interrupted run has started holds the lock too. It looks the same as a worker in a session of its own, which must be waited for, so the notice says how to stop waiting.
