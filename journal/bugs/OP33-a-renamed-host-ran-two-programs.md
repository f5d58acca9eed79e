# OP33. A renamed host ran two programs on one `run.data`

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A machine was enrolled under a new name with a new `--data`, and its former program ran on.

**Cause.** The former data folder was found only by the host's name.

**Fix.** It is also found by the host's address and by its identity folder. Refusing a folder that any other agent's program has was rejected: several hosts may share a machine.

**Cost.** None. A machine on which all four change at once still needs a `drain` first.

**Test.** `TestARenamedHostStopsTheProgramsOfItsFormerDataFolder` in internal/host/agent.
