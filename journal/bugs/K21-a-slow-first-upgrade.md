# K21: a slow first upgrade recorded the installed agents again

**Found by** reading the code (a model).

**How it showed.** It was not shown on processes.

**Cause.** The run decided on what it had read before another upgrade.

**Fix.** Its order has the time from before that read, and is refused as in ME12.

**Cost.** None.

**Test.** `cli.TestAFirstUpgradeSaysWhenItReadTheService`
