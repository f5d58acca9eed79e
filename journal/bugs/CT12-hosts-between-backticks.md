# CT12: `$hosts` between backticks matched no host with a dot

**Found by** a tester (a model), with a real Prometheus.

**How it showed.** A build that failed every request succeeded, since its query matched nothing and `or vector(0)` gave 0.

**Cause.** The dot was escaped with two backslashes, which is right only between double quotes.

**Fix.** It is written `[.]`.

**Cost.** None.

**Test.** A row of `TestARealPrometheusIsAskedOnlyAboutTheWavesHostsSinceTheirSwitch`, and the script.
