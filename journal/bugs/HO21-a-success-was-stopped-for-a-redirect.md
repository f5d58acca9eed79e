# HO21. A release that had succeeded was stopped for a redirect (also SE31)

**Found by** a tester (a model), in "hosts".

**How it showed.** Its health path began to redirect to HTTPS, and every host replaced it.

**Cause.** A program stayed a candidate for as long as it ran.

**Fix.** The agent tells the supervisor of the success.

**Cost.** One more order in the protocol between them.

**Test.** `TestARedirectIsNoFaultOnceTheReleaseHasSucceeded` in internal/host/supervisor, and `TestTheSupervisorIsToldOfItsCandidatesSuccess` in internal/host/reconcile.
