# OP31. A program was killed unsaved if `--data` was named by way of a link

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Its supervisor had been killed, and `drain` or an agent was given another spelling of the path.

**Cause.** Records are found by the path as it is spelt, and processes by the folder itself. So the sweep spared nothing.

**Fix.** Both first look for the spelling that running programs have. Resolving the links was rejected, since it would lose the records of earlier versions.

**Cost.** None.

**Test.** `TestAProgramIsAdoptedThoughTheDataFolderIsNamedByWayOfALink` in internal/host/agent.
