# `rm -r` of many interrupted uploads exceeded the work limit

- **Found by:** a model, by calculation.
- **Symptom:** The removal was refused at about 3,500 uploads and 600 depots. Shown with a lower limit.
- **Cause:** Each aborted upload queues a search for orphans on every depot.
- **Fix:** A user's command stops queueing when an eighth of its limit is left. Nothing renews the other orphans, and the reclaimer frees them if space is needed.
- **Test:** `TestRemovalOfManyInterruptedUploadsStaysWithinTheWorkLimit`.
- **Cost:** Those orphans hold their space for the rest of their leases.
