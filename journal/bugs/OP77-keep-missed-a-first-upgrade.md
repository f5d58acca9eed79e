# OP77. `keep` missed a first `upgrade` if the relays had restarted

**Found by** a tester (a model), in "operations-4". It is what was left of OP48.

**How it showed.** `keep` exited with 0, and the agents could then be neither kept nor rolled back.

**Cause.** Only relays were asked for the agents' goal.

**Fix.** The same 16 hosts are asked as for any other goal.

**Cost.** In a fleet that has never run `upgrade`, a silent host among those delays `keep` by one more timeout.

**Test.** The tester's script. It has no Go test.
