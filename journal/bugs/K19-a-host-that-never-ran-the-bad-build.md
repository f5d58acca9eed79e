# K19. A host that never ran the bad build answered "not modified"

**Found by** a model that read the journal.

**How it showed.** A client got a bad build's page from one host. After the rollback it asked another, whose file was older, and so kept the bad page.

**Cause.** Files were retimed only at a start, against the build that had run there.

**Fix.** Every member fetches a candidate. Before a host removes a build, it retimes the files of the one that it started last against it. Retiming all files at each new bar was rejected: every client would fetch everything again.

**Cost.** Two more calls of `stat` for each file when a build is removed. A host that was off for the whole rollout, or kept the bad build only as a delta, still has older files.

**Test.** `TestAHostThatOnlyFetchedABadBuildHasNoOlderFilesAfterItsRollback` in internal/host/agent.
