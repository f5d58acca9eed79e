# BY1: an interrupted upload rejected confirmed settings

**Found by** a tester (a model), in "bytes".

**How it showed.** After Ctrl-C during an upload, the next `ship` exited with 0, and hosts ran without a variable that `apply` had confirmed.

**Cause.** `ship` ordered its rollout while it uploaded, and had to abort it if the upload failed. The state took every abort for an objection to the settings.

**Fix.** `ship` orders once a store has the build, and never aborts. It was also tried that an abort before the first wave rejects nothing, which would cover older commands. Then settings that an operator had just aborted rolled out by themselves, as settings.txtar showed, so that was taken out.

**Cost.** Hosts begin to fetch a shipped build only after its upload, so a rollout ends later by up to the time of that upload. With 300 MB on one busy machine, the median of three ships went from 7.4 to 8.1 s. A refusal, as for a frozen service, also comes after the upload. A failed upload exits with 4, not 3. Builders are not affected.

**Test.** cmd/fleetwave/testdata/upload.txtar
