# BY21: `ship` aborted a rollout that needed no upload

**Found by** a tester (a model), in "bytes".

**How it showed.** A client that reached no store aborted a healthy rollout of a build that the stores had.

**Cause.** `ship` ordered its rollout while it uploaded, and had to abort it if the upload failed.

**Fix.** As for [BY1](BY1-upload-rejects-settings.md).

**Cost.** Such a client must use `--build`.

**Test.** cmd/fleetwave/testdata/upload.txtar
