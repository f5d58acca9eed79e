# HO73. A store in its home was killed while it saved

**Found by** a tester (a model), in "stop-fixes".

**How it showed.** A store needed 35 s to save to its home, stated no drain, and was killed after 30 s.

**Cause.** Only the settings decided whether a program had data.

**Fix.** Whoever stops a program looks into its home before the signal and before a kill, and then treats it as one with `run.data`. So that an operator can end the wait with it, a stated `drain: 30s` is now kept for every program with a home.

**Cost.** A program that has files in its home and ignores its signal holds up its host until its file states `drain`. A file that states `drain: 30s` gives a new release when it is next applied.

**Test.** `TestAProgramIsWaitedForOnlyIfItsHomeHasFiles` in internal/host/supervisor.
