# CR2: An exclusion ahead of maintenance ended within seconds

**Found by** a model tester, on real processes.

**How it showed.** The lead had just changed, or the relays restarted just after the order. The host counted again before its maintenance began.

**Cause.** For 12 s after an order, any silence was an absence. To a new leader every host is silent at first.

**Fix.** A host has been away if it was silent at the order, or has been for 5 s since. A leader that is too new to have heard every host finds no absence.

**Cost.** If a host is excluded in a leader's first 6 s and returns within them, it stays excluded until its next absence or `hosts include`. `status` warns of such a host.

**A bug of the first fix.** The script `lost-region` failed in CI. It excludes as soon as `status` suggests that, which is the very moment at which the leader has had time for reports. The leader had not yet noted who was silent, so the exclusion never ended. It now notes that from its start.

**Test.** `rollout.TestAShortSilenceAfterAnExclusionIsNoAbsence` and `rollout.TestAnExclusionEndsThoughItCameAsSoonAsANewLeaderMissedItsHost`.
