# OP92. A rollout that `keep` had taken over hid its excluded hosts

**Found by** a tester (a model) of the operator's tools.

**How it showed.** One host of three was excluded. The rollout ended as "2 of 2 hosts proved healthy", and did not name it.

**Cause.** `adoptRollout` recorded the canaries and the ignored hosts, but not the excluded ones.

**Fix.** It records those too.

**Cost.** None.

**Test.** `TestARolloutThatKeepTakesOverNamesTheExcludedHosts` in internal/control/state, and the tester's script.
