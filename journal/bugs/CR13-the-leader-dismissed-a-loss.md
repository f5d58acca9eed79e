# CR13: The leader dismissed a loss by itself

**Found by** a tester (a model), on real processes.

**How it showed.** Controllers noticed a lost rollback, saw that no relay had a newer goal, and went on. The relays had rebooted and had their goal from those very controllers. Hosts started the barred build again.

**Cause.** `lostNoGoal` took "nobody has told me of a loss" for "nothing was lost". A `keep --recorded` without any goal made the same mistake, and let a running rollout go on.

**Fix.** The leader never keeps, and a rollout goes on only if the order brings a goal that is no newer. See [What keep may conclude](../what-keep-may-conclude.md).

**Cost.** Every `overrule` of a waiting controller, and every restore from a log, now needs `fleetwave keep`.

**Test.** `TestTheLeaderNeverKeepsByItself`.
