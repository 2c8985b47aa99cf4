# `login` overwrote the key of a renamed configuration

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv config.json admin.json`, a second login replaced `config.pem`, to which `admin.json` referred. The only admin's key was gone.
- **Cause:** Only the JSON file was checked.
- **Fix:** A new configuration takes the first unused name of `NAME.pem`, `NAME-2.pem` and so on. A refusal was rejected: users are told to remove only the JSON file.
- **Test:** `TestNewConfigKeepsTheCredentialsOfARenamedOne`.
- **Cost:** The key of a configuration that was deleted stays until its user deletes it.
