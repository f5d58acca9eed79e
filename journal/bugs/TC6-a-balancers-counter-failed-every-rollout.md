# TC6: a balancer's counter of errors failed every rollout

**Found by** a tester (a model) who read an earlier fix, on real processes.

**How it showed.** Only hosts that had ever failed had a series. The others were called unscraped, and a sound build ran out of time.

**Cause.** LC2's fix counted only targets of the one job that had the series. A balancer's job has no target for any host.

**Fix.** It keeps to that job only if the job's own targets have the hosts' label.

**Cost.** None.

**Test.** Two rows of `TestARealPrometheusMustHaveEvidenceOfEachHost`, and the script.
