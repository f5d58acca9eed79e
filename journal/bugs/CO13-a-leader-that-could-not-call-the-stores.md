# CO13: A leader that could not call the stores kept leading

**Found by** a tester (a model), in "core".

**How it showed.** With one controller down, and a firewall between the leader and the stores in one direction, every `ship` exited with 4.

**Cause.** Reach counted the connections that stores open, and marks go over those that the leader opens.

**Fix.** A store counts only if both are up.

**Cost.** None known.

**Test.** `TestAStoreThatCannotBeCalledDoesNotCountAsReached`.
