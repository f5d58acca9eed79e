# K28. A `stop-first` host stayed on its fallback for good

**Found by** a model that read the journal. It is M40 too.

**How it showed.** Three outages within minutes failed a sound build, and the host ran the older one until the next rollout.

**Cause.** Each try is a pause, so their number was bounded ([X91](X91-two-outages-leave-a-host-on-its-fallback.md)). Any bound can be reached by outages.

**Fix.** The rate is bounded in place of the number. After the quick tries the host waits six hours, and twice as long after each failure, up to a week. Hosts are spread over four hours.

**Cost.** Where the stable build really cannot run, the host pauses twice in the first day, where hourly tries would pause it 28 times, and later once a week. A restart of the agent begins the wait anew.

**Test.** The transcript `two-outages.txt` in internal/host/reconcile.
