# HO86. Work on a named `tcp` port was killed by a fourth switch

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** As in K46.

**Cause.** The fix of K46 looked only at the main front.

**Fix.** A program counts as having only streams left if all of its fronts are `http`.

**Cost.** That of K46.

**Test.** `TestAProgramWithANamedTCPPortIsNotKilledToMakeRoom` in internal/host/supervisor.
