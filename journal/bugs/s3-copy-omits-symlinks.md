# An S3 copy of a tree omits its symlinks

- **Found by:** a model, while it reviewed the exceptions in the docs.
- **Symptom:** A listing has no symlinks, so a recursive copy succeeds without them. Every regular file of the tree is copied.
- **Cause:** S3 has no symlinks.
- **Fix:** None. A key with the target's content would need a walk of each linked directory within one range scan, and a deletion of its keys would remove the targets.
- **Test:** `symlinks` of `TestAPI`, which is expected to fail.
- **Cost:** None.
- **Failed attempt:** Listing a symlink as a key that cannot be read made `aws s3 sync` of a whole run with a link `latest` exit 1. `aws s3 rm --recursive` reported that key as deleted, and it stayed.
