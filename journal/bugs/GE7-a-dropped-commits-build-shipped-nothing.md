# GE7: `where` called a commit failed that every host served

**Found by** `fleetwave-lab explore --days`, in virtual time, with seed 222.

**How it showed.** A commit was rolled back, and a later one dropped by a force push. An operator shipped the later one's build by its id.

**Cause.** The rollout of a dropped commit marks no commit as shipped, and `where` looked only at that mark.

**Fix.** `where` asks what such a stable release contains. The commit stays queued, since the branch's own tip has yet to ship.

**Cost.** None.

**Test.** `explore.TestWhereCallsLiveWhatEveryHostServes`
