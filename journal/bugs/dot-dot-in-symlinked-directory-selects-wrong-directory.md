# `..` selected the wrong local directory

- **Found by:** an independent tester (a model).
- **Symptom:** After `cd` through a symlink, `mount` and `--data-dir` used the parent of the link.
- **Cause:** `filepath.Abs` applies `..` to the text of `$PWD`.
- **Fix:** `platform.MakeAbsolute` resolves symlinks first.
- **Test:** `TestMakeAbsoluteResolvesSymlinksBeforeDotDot`.
- **Cost:** None.
