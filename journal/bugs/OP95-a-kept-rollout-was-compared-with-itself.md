# OP95. A rollout that `keep` had taken over was compared with itself

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A bad build had reached its last wave when the controllers were lost. After `keep`, its `max_ratio` comparison found 90 errors against 90, and not against 1. It succeeded with no further order.

**Cause.** A last wave is compared with the time when its rollout was accepted. The goal does not have that time, so `keep` puts its own.

**Fix.** `keep` pauses such a rollout, and says that it has lost the baseline, as it does for lost comparisons. To carry the time in the goal would spare the pause. That changes the protocol, and was not tried.

**What is left.** A rollout that is resumed is still compared with itself. So is the build if it is shipped again soon after an abort, since its baseline then goes back to the time of `keep` (CO222).

**Cost.** One more order after a restore.

**Test.** `TestKeepPausesARolloutThatWouldBeComparedWithItself` in internal/control/state, and the tester's script.
