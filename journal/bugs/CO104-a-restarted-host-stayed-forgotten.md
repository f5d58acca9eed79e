# CO104: A host that restarted after a restore stayed forgotten

**Found by** a tester (a model), in "report-fixes".

**How it showed.** It never came back on record.

**Cause.** That of [CO101](CO101-a-forgotten-host-never-came-back.md).

**Fix.** As there.

**Cost.** As there.

**Test.** As there.
