# HO17. A deleted service ran on unseen

**Found by** a tester (a model), in "hosts".

**How it showed.** Its program had data and ignored its signal. It kept its port, and no command showed it.

**Cause.** The leader ignored all reports on a deleted service, and relays dropped its status.

**Fix.** The status says which hosts still wait, and is listed for that long. `status`, `doctor` and the dashboard name it, with the way to end the wait.

**Cost.** `status --json` can list a service with `deleted` set.

**Test.** `TestADeletedServiceIsNamedWhileItsProgramRuns` in internal/operator/diagnosis.
