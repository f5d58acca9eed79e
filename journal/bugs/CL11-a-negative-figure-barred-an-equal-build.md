# CL11: A negative figure barred an equal build

**Found by** a tester (a model), with a real Prometheus.

**How it showed.** With a negated rate, -9.49 against -9.33 was called bad.

**Cause.** The limit was the old figure times `max_ratio`, which is lower than a negative figure.

**Fix.** The limit is the old figure plus that share of its size. To call a negative figure unusable was the other option, but it would stop a query that means something.

**Cost.** None.

**Test.** Two rows of `TestOnlyAWholeFiniteNumberPasses`, and the script.
