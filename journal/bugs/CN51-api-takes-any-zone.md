# CN51: the API took a time zone in which a window never opens

**Found by** a tester (a model), in "connectors".

**How it showed.** "America/New York" was applied, and the gate stayed shut.

**Cause.** Only the reader of files checked zones. So it was with stop signals, names of variables, labels without a value and limits that are no number.

**Fix.** `fleet.CheckInput` has those rules, for files and for the API. It is no rule of the state, because it asks the machine for zones.

**Cost.** None.

**Test.** `TestARequestThatWouldBeMisreadIsRefused`
