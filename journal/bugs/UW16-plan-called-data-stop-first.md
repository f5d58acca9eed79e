# UW16: `plan` said of data that the old program exits first

**Found by** a tester (a model).

**How it showed.** It said so of every data service, also if the only reader was replaced start-first.

**Cause.** It printed the `replace` that a data service has for internal purposes.

**Fix.** The plan names the readers, and says that their own settings decide.

**Cost.** `stop_first` in its JSON is false for data.

**Test.** `TestAPlanOfDataStopsNoProgramFirst`, and the script.
