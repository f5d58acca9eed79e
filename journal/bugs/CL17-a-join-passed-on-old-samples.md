# CL17: A query with a join passed on samples from before the switch

**Found by** a tester (a model), with a real Prometheus.

**How it showed.** A build whose error ratio was 1 succeeded. Its query took the hosts' names from another job's series.

**Cause.** Only selectors with `$hosts` or `$build` had their ages checked.

**Fix.** Every selector has. That also covers a query with no variable at all, and stored services, which a refusal in `apply` would not have reached.

**Cost.** Such a selector is checked for all of its series, also those of other hosts, so the wave waits for the slowest job that has the metric.

**Test.** `TestARealPrometheusMustHaveEvidenceOfEachHost`, and the script.
