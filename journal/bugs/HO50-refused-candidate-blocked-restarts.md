# HO50. A candidate's refused folder kept the stable release from restarting

**Found by** a tester (a model) that tried to break the fixes for data folders.

**How it showed.** The stable program crashed while new settings named a folder that the host refused, or whose disk hung.

**Cause.** The first version of [the records](../records-of-data-folders.md) only waited for the candidate, and had one search for each service.

**Fix.** A host with nothing healthy falls back. Each release has its own search, and one that takes 3 s counts as trouble.

**Cost.** None.

**Test.** `TestTheStableReleaseIsRestartedWhileTheCandidatesFolderIsRefused` in internal/host/agent.
