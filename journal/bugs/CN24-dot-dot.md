# CN24: `ship ../out` shipped another folder

**Found by** a tester (a model), in "connectors".

**How it showed.** In a folder that was reached through a link, hosts got old files.

**Cause.** `filepath.Abs` removes ".." by text.

**Fix.** `realpath.Abs` follows links first. Builds, contexts and relative repositories use it.

**Cost.** None.

**Test.** `TestDotDotLeadsWhereItDoesForOtherPrograms`
