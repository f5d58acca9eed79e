# BY2: a killed `ship` blocked the service

**Found by** a tester (a model), in "bytes".

**How it showed.** A merged commit waited behind a rollout whose build never came, until its deadline.

**Cause.** `ship` ordered its rollout while it uploaded, and had to abort it if the upload failed. A dead client cannot.

**Fix.** As for [BY1](BY1-upload-rejects-settings.md). The leader could end such a rollout too, but could not tell it from a long upload of an older command, so those still have the bug.

**Cost.** As for [BY1](BY1-upload-rejects-settings.md).

**Test.** cmd/fleetwave/testdata/upload.txtar
