# A longer file absorbed permanent content, which then expired

**Found by** an independent tester (a model).

**Symptom.** `put --retention` of a file that began with the saved one left neither `NAME.~VERSION~` nor a trash item. The script `grown-file-bypasses-trash` shows the same without `--remove-source`.

**Cause.** `takeOverPrefix` discards the replaced content because the new one has its bytes, which holds only while that lives and is protected as well.

**Fix.** The catalog refuses a prefix that is an only copy or would outlive the new content. Clients already answer that by sending the whole file.

**Test.** `TestPrefixIsNotTakenFromAnOnlyCopyOrALongerLivedFile`.

**Cost.** Such a file is sent in full once, and its new part twice. Not measured.
