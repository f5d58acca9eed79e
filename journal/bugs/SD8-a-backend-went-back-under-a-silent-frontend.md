# SD8: A backend went back while its frontend's agent was away

**Found by** a model tester, on real processes.

**How it showed.** In a chain's rollback, the frontend's agent was restarted. The backend went back at once, and the frontend ran on the withdrawn commit for 20 s more.

**Cause.** The backend waited only for hosts that reported the withdrawn release at that moment.

**Fix.** It also waits for hosts that were told to run that release and say nothing, unless they are excluded or have been silent since before its rollout.

**Cost.** A frontend host that has died since then delays the backend by half of `rollback_deadline`, unless somebody excludes it.

**Test.** The script in `test/regressions`, and `rollout.TestASilentHostMayStillServeWhatHasBeenRolledBack`.
