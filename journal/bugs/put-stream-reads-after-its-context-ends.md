# `PutStream` kept reading after its context had ended

- **Found by:** an independent tester (a model), with a blocked input. The slow input was found by reading the code.
- **Symptom:** `PutStream` had not returned 14 s after its deadline.
- **Cause:** It checked the context only between buffers of 1 MiB or more, and it waits for a `Read` in progress.
- **Fix:** It checks the context before each `Read`. It still waits for one in progress, like `io.Copy`, and its documentation now says so. Returning earlier would leave a goroutine reading an input that the caller owns again, such as the body of a finished HTTP request.
- **Test:** `TestStreamStopsReadingWhenItsContextEnds`.
- **Cost:** One check of the context per `Read`.
