# One dead depot failed a multipart upload

- **Found by:** an independent tester (a model).
- **Symptom:** Each completion waited 30 s and got 507, with nine of ten depots healthy.
- **Cause:** The catalog refuses a part below k. The gateway only waited for repair, which starts after W/8 for an offline depot.
- **Fix:** After a refusal the gateway finds the parts that are below k, and has depots copy each onto itself.
- **Test:** `TestMultipartDurability`.
- **Cost:** An affected part is copied whole and needs that much quota meanwhile, and its former content goes to the trash. Not measured.
