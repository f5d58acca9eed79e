# LC2: A wave passed although some of its hosts were not scraped

**Found by** a tester (a model), with a real Prometheus.

**How it showed.** A build that failed only on a host which Prometheus did not scrape succeeded.

**Cause.** A query gives one figure for the wave.

**Fix.** Before a good finding counts, each host must have one of the query's series, or a target that is up. To demand a series would not do, since a sound host has no counter of errors. If the series come from one job, only that job's targets count. Missing hosts are missing data, so `if_missing: pass` still lets the wave go on.

**Cost.** Two more queries for each good finding. A wave that has over 0.5% of unscraped hosts now waits. Nothing is checked if no target has the hosts' label, because the programs put it on their series themselves, or if the query is not PromQL.

**Test.** `TestARealPrometheusMustHaveEvidenceOfEachHost`, and the script.
