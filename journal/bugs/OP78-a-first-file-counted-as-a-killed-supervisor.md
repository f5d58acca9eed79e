# OP78. A first file in the home counted as a killed supervisor

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A sound build was the first to write to its home as it started. `status` counted its hosts as failed, and said that their supervisors had been killed.

**Cause.** The host stops such a program, to start it again alone. But any wanted program that drained was taken for a lost one.

**Fix.** The host remembers that it has stopped that program.

**Cost.** None.

**Test.** `TestAProgramIsStartedAgainIfItsHomeComesIntoUseWhileItStarts` in internal/host/agent.
