# OT9: A tryout's build became the stable release

**Found by** a tester (a model), on real processes.

**How it showed.** `ship --build` took it after a restore had lost the tryout, and `keep --build` never asked.

**Cause.** Only the list of tryouts said what the build was.

**Fix.** The builder registers it as a tryout's, the fleet's signature says so, and stores give the mark back with the build. `CheckStep` reads it, also for `keep --build`.

**Cost.** A build from an older builder has no mark. If a commit gave the same bytes later, and a restore has lost that too, `ship --build` is refused until the files are shipped or built again.

**Test.** `TestTheBuildOfATryoutThatARestoreHasLostDoesNotShip`, `TestKeepRefusesTheBuildOfATryout`.
