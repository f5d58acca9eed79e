# U15. A frontend can meet an older backend

**Found by** a model that read the limits in the manual. It is still open.

**How it shows.** After a revert has gone through a chain, a rollback of the frontend brings the reverted commit back there alone. Pinned hosts, trials and builds from a folder are other routes.

**Cause.** Only new rollouts are held against the order. A rollback is taken to remove commits, but that of a revert brings one back.

**Fix.** The route by a revert itself is closed: see [SD15](SD15-a-revert-reached-the-backend-first.md). No fix has been tried for the others. The rollback of a revert should begin with the backend, and one of the frontend alone should need `--alone`.

**Test.** test/knownbugs/U15, which is expected to fail.
