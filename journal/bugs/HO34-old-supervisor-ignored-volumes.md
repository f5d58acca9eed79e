# HO34. A supervisor of 0.2.0 ignored `--volumes`

**Found by** a tester (a model), in "hosts".

**How it showed.** Just after an upgrade, a service's first folder was made inside `--data`, and went when that was emptied.

**Cause.** The agent sent a path inside `--data`, which only a new supervisor redirected.

**Fix.** The agent makes the folder, and sends its real path. Supervisors make none.

**Cost.** `volumes_dir` of the supervisor's protocol is no longer sent. After a rollback of the agent, a service's very first folder is made only once the supervisor has followed.

**Test.** `TestAVolumeOutlivesTheAgentsDataFolder` in internal/host/volume. It shows that the agent's side returns the real path. No Go test runs a supervisor of 0.2.0.
