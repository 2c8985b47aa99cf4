# `cat` named only the first corrupt extent

- **Found by:** an independent tester (a model).
- **Symptom:** It named 1 of 4.
- **Cause:** It read only the first block of each later extent.
- **Fix:** `cat` reads them whole. [So do the other readers](write-range-omits-later-corrupt-extents.md).
- **Test:** `TestStreamNamesExtentsThatAreCorruptAfterTheirFirstBlock`.
- **Cost:** A failing `cat` reads the rest of its range before it exits.
