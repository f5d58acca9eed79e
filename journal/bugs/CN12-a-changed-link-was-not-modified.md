# CN12. A changed link was answered "not modified"

**Found by** a tester (a model), in "connectors".

**How it showed.** After a rollback `index.html` led to another page, and hosts answered 304.

**Cause.** Only regular files were compared with the last build.

**Fix.** A link that leads elsewhere within the build than it did is followed, also to a folder. What lies outside the build is never touched.

**Cost.** None.

**Test.** `TestAfterARollbackNoLinkLeadsToAnOlderFileThanItDid` in internal/host/supervisor.
