# CL7: a repeated `thaw --fleet --key` ended a later freeze

**Found by** a tester (a model).

**How it showed.** The first try failed. When the script was run again, it ended a freeze that a colleague had ordered meanwhile.

**Cause.** The command looked its target up each time, even with a key.

**Fix.** With a new key it must name the freezes with `--freeze`, as other orders must. The refusal shows their ids.

**Cost.** Such scripts need the flag.

**Test.** `cmd/fleetwave/testdata/set-secret.txtar`
