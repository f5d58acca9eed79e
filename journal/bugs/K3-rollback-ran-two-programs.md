# K3. A rollback of a service from 0.2.0 ran two programs on one folder

**Found by** a model that read the journal, and shown by a tester (a model) in "hosts".

**How it showed.** A service with `run.data` and no `replace` lost 40 of 125 synced writes in a rollback.

**Cause.** Only rollouts were refused for such a service. Hosts could not tell a stated `start-first` from the default.

**Fix.** The goal says whether the file has chosen `start-first`. If not, a host stops a program with data before it starts another, for whatever reason. Refusing the rollback would have kept a bad build serving, and missed fallbacks and restarts.

**Cost.** Such a rollback pauses. Goals have a new field, so each service gets one new goal after the upgrade.

**Test.** `TestProgramsShareNoFolderUnlessTheirFileHasChosenThat` in internal/host/agent.
