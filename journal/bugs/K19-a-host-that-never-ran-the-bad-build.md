# K19. A host that never ran the bad build answered "not modified"

**Found by** a model that read the journal.

**How it showed.** A client got a bad build's page from one host. After the rollback it asked another, whose file was older, and so kept the bad page.

**Cause.** Files were retimed only at a start, against the build that had run there.

**Fix.** Every member fetches a candidate. Before a host removes a build, it retimes the files of the one that it started last against it. Retiming all files at each new bar was rejected: every client would fetch everything again.

**Cost.** Two more calls of `stat` for each file when a build is removed. A host that was off for the whole rollout, or kept the bad build only as a delta, still has older files.

**Test.** `TestAHostThatOnlyFetchedABadBuildHasNoOlderFilesAfterItsRollback` in internal/host/agent.

**Rollbacks without a bar.** Goals now list the last eight of those, each by its build and its rollout, and a host that has not had the build renews its times as after a bar. That is up to 160 bytes in a goal.
The end of a tryout counts too, so clients fetch such a service's files again then. The tests are `TestAGoalListsTheRollbacksThatBarNothing` and `TestAHostThatMissedARolloutWhichBarredNothingRenewsTheTimesOfItsFiles`.

**Images.** At a switch, the files that differ from those of the supervisor's other layers get a new time, if they are not the newer already. To renew all would make Python compile every module again.
That opens each file of the image once for each of those layers, and has not been timed. The test is `TestAfterARollbackOnlyTheFilesThatDifferHaveANewTime`.

**Still open** for an image on a host that has no layer of the bad build. It does not know which files differed, and its container is already running. No fix has been built for that.
