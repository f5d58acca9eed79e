# CT15: Silent hosts were listed with the first stage's port

**Found by** a model tester, on real processes.

**How it showed.** A new `listen` waited at a gate, and the relays went down. The later stage's hosts were listed on a port where nothing listened.

**Cause.** Every silent host was given the settings of the first stage's stable release.

**Fix.** A silent host is listed with the release that the goal assigns to it, and not at all if that is none.

**Cost.** None.

**Test.** `rollout.TestASilentHostIsListedWithThePortOfItsOwnRelease`.
