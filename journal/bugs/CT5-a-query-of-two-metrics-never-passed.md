# CT5: A query that selects two metrics let no wave pass

**Found by** a tester (a model).

**How it showed.** Every sound build was rolled back at its deadline.

**Cause.** The check of ages used `timestamp`, which drops a series' name, and Prometheus refuses two series with the same labels.

**Fix.** It asks for the series that have no sample since the switch, with `unless last_over_time`, which keeps names.

**Cost.** None.

**Test.** A row of `TestARealPrometheusMustHaveEvidenceOfEachHost`, and the script.
