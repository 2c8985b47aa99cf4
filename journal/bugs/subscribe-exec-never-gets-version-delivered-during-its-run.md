# `--exec` missed a version that arrived during its run

- **Found by:** an independent tester (a model).
- **Symptom:** The program deleted its argument, which by then was version 2.
- **Cause:** Deliveries and renames replaced an output that the program was using.
- **Fix:** A name is locked by either. A delivery waits for the program, and the program takes another output while a delivery runs.
- **Test:** `TestVersionThatArrivesDuringProcessingIsProcessed`, `TestOutputThatIsRenamedOntoAProcessedOneIsProcessed`. `testProgramGetsOutputsOfAReplacedRun` demanded a delivery under the running program; it now expects it afterwards.
- **Cost:** That version's download starts up to 3 s after the program has ended.
