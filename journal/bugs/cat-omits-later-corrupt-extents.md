# `cat` named only the first corrupt extent

- **Found by:** an independent tester (a model).
- **Symptom:** It named 1 of 4.
- **Cause:** It read only the first block of each later extent.
- **Fix:** `cat` reads them whole, until 1 GiB of them is missing. The gateway and Go's `WriteRange` keep the short search, so that a failed response ends soon.
- **Test:** `TestStreamNamesExtentsThatAreCorruptAfterTheirFirstBlock`.
- **Cost:** A failing `cat` reads the rest of its range before it exits.
