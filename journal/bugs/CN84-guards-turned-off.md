# CN84: `--key ""` and a wrong `--if-version` turned their guards off

**Found by** a tester (a model), in "connectors".

**How it showed.** -2 was applied unchecked, and 4294967297 passed for 1. An unknown flag before `--json` gave no error object.

**Cause.** Empty and negative stood for absent, and the number was cut to 32 bits.

**Fix.** All are refused, and a wrong command line is searched for `--json`.

**Cost.** None.

**Test.** `TestValuesThatWouldBeTakenForNoneAreRefused`
