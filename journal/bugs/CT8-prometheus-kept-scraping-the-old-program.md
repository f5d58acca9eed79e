# CT8: Prometheus kept scraping the old program, and a bad build passed

**Found by** a model tester, on real processes.

**How it showed.** A worker had its metrics on a named port with the default front, and took 25 s to stop. A build with an error ratio of 1 succeeded under a limit of 0.1.

**Cause.** An open connection stays with the old program behind any front but `http`. The samples were fresh, and the comparison counted from the start of the bake.

**Fix.** A host reports while such an old program is there, and a wave's comparisons count from when those have exited. Canary runs do not wait, and leave this to the waves. If only the main port keeps connections, the wait is two minutes at most, since a service of long-lived connections would otherwise never ship. Metrics on such a port can then still be the old program's. Agents and relays of 0.5.0 do not pass the report on.

**Cost.** Each wave of such a service takes up to the old program's drain longer.

**Test.** `rollout.TestNoWavePassesOnTheFiguresOfItsOldPrograms`.
