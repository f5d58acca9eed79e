# CL8: New label values kept every wave from passing

**Found by** a tester (a model), with a real Prometheus.

**How it showed.** A program that makes a counter at its first use always had some series with one sample. Every sound build was rolled back at its deadline.

**Cause.** Each series had to have two samples since the switch.

**Fix.** Each target must. A target is told by `job`, `instance` and the label that names the host.

**Cost.** A series that is born in the last interval before the wave passes is not yet in its rate.

**Test.** `TestARealPrometheusMustHaveEvidenceOfEachHost`, and the script.
