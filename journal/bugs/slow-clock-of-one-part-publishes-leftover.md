# A slow clock of one part publishes a leftover

- **Found by:** an independent tester (a model).
- **Symptom:** One host's clock was 30 s behind. The next job's success published another host's half-written checkpoint.
- **Cause:** The attempt's start was the least of all hosts' clocks, and each host compared it with its own files.
- **Fix:** The catalog records each client's offset from its own clock, and converts a start from a clock that is over 2 s slower. Offsets alone would not do: a slow request looks like a slow clock, so only the conversion to a later start is safe.
- **Test:** `TestStartFromASlowClockIsConverted`.
- **Cost:** If the first client's request takes over 2 s, a late or restarted watch takes the attempt to have begun that much later.
