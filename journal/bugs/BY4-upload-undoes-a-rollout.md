# BY4: an unfinished upload rolled a running rollout back

**Found by** a tester (a model), in "bytes".

**How it showed.** Version 2 was in its last bake. An interrupted `ship` of version 3 sent hosts back to version 1.

**Cause.** `ship` ordered its rollout while it uploaded, and had to abort it if the upload failed. The order had overtaken by then.

**Fix.** As for [BY1](BY1-upload-rejects-settings.md).

**Cost.** As for [BY1](BY1-upload-rejects-settings.md).

**Test.** cmd/fleetwave/testdata/upload.txtar
