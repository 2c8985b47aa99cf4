# Removing the until-file turned a failure into a success

**Found by** an independent tester (a model).

**Symptom.** The next job removed the until-file during a failed run's last pass. The watch deleted every source and exited 0.

**Cause.** The status was read anew each time, and an absent file counted as no failure.

**Fix.** A failure is final. A file that vanishes after a success is a failure too: the status may not have been written yet, and the next job may already be using the sources.

**Test.** `TestChangeOfTheUntilFileNeverYieldsASuccess`.

**Cost.** The until-file must stay until the watch has exited.
