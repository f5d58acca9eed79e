# CO3: A slow wall clock turned a rollback into a success

**Found by** a tester (a model), in "core".

**How it showed.** A bare majority without stores showed a rollback at the deadline. After a power cut and one lost disk, with clocks 37 s slow, the rollout went on and succeeded.

**Cause.** With no controller staying up, the wall clock was taken as proof that the deadline had not passed.

**Fix.** When the stores vouch for several controllers and none has bounds on the lost time, a running rollout gets the repeatable ending. Two histories look the same to that leader:

1. Everything lost power, and came back at once.
2. The absent controller and a disk that has since gone back ran on to the deadline, and the clocks took up where they had stopped.

To wait for the absent controller is safe too, but would keep hosts on a build that may have been shown as rolled back, and a dead controller would stop the rollout for good.
A single controller still believes its wall clock, because the stores vouch for it after every reboot. So the bug is left there, where it takes no store until the deadline, an old disk and a slow clock.

**Cost.** F9 widens: a bare majority that reboots together rolls back its running rollouts, even with right clocks. Nothing is barred.

**Test.** `TestNoWallClockProvesThatABareMajorityHasShownNoRollback`. `model/deadline.pml` holds with `SLOW_CLOCKS`, and refutes the old rule, `BELIEVES_THE_WALL_CLOCK`.

**The single controller.** Since [two stores can keep the time](F9-wrong-clock-at-a-restart.md#the-stores-keep-time-too), its ordinary reboot needs no wall clock, and it has the same rule as several.
If the stores have restarted with it, its running rollouts are now rolled back, and nothing is barred. The test is `TestNoWallClockProvesThatASingleControllerHasShownNoRollback`.
