# K46. A fourth switch killed a request within its drain (also M11)

**Found by** a tester (a model), in "hosts".

**How it showed.** With `drain: 10m`, the first of four downloads was cut 5 s after the fourth ship.

**Cause.** The default bound of three draining programs overrode the stated drain.

**Fix.** Beyond the bound, a program is signalled as soon as its requests have been answered, and then has its whole drain. Only a stated `max_draining`, or the program's own failure, still has it killed. Making ships wait for room was rejected, since one idle stream would hold them for a whole drain. A candidate is refused only when more than 15 have yet to exit.

**Cost.** Programs that ignore their signal can pile up to 16, and not 3.

**Test.** `TestLaterSwitchesCutNoRequestUnlessTheFileStatesABound` in internal/host/supervisor.
