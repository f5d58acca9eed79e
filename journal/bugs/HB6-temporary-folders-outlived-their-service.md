# HB6: A deleted service's temporary folders stayed for its namesake

**Found by** a tester (a model) of hosts.

**How it showed.** A new service read what a deleted one of the same name had left in `/var/tmp` and `~/.cache`.

**Cause.** Nothing removed those folders.

**Fix.** The agent deletes them once a service has left the host and its last program has gone. A drain keeps them.

**Cost.** None. A host that is off from before the deletion until the name is used again does not learn of it, and keeps them.

**Test.** `TestTemporaryFoldersGoOnceTheServicesLastProgramHas`, `TestTheFoldersOfAServiceThatHasLeftAreRemoved`, and the script.
