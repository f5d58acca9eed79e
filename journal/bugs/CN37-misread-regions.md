# CN37: a cap between misread regions was confirmed

**Found by** a tester (a model), in "connectors".

**How it showed.** `limits set --link "us-east, eu-west=10"` stored a cap for " eu-west".

**Cause.** Nothing checked the names.

**Fix.** The state refuses a new cap whose regions are no names.

**Cost.** None.

**Test.** cmd/fleetwave/testdata/misread-input.txtar
