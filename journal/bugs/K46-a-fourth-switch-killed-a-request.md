# K46. A fourth switch killed a request within its drain (also M11)

**Found by** a tester (a model), in "hosts".

**How it showed.** With `drain: 10m`, the first of four downloads was cut 5 s after the fourth ship.

**Cause.** The default bound of three draining programs overrode the stated drain.

**Fix.** Beyond the bound, a program is signalled as soon as its requests have been answered. Behind `http` it is killed 5 s after the last, as only streams are left. Other fronts cannot tell, so there it has its whole drain, and further candidates wait. A stated `max_draining`, or the program's own failure, has it killed as before. A first version let up to 16 pile up, which would have given up the promised bound.

**Cost.** With a long drain, a rollout can wait for room. A rollback never does.

**Test.** `TestLaterSwitchesCutNoRequestUnlessTheFileStatesABound` in internal/host/supervisor.
