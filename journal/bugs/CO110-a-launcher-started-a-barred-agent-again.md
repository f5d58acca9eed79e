# CO110. A launcher started a barred agent again

**Found by** a tester (a model), in "core-4".

**How it showed.** An agent hung, was rolled back, and was then started again.

**Cause.** The launcher asked the fleet only at its own start.

**Fix.** It asks after each failure too.

**Cost.** A host that is cut off, and has a rolled-out agent, gets it back 5 s later. The launcher is the installed binary, so this takes the package.

**Test.** `TestAnAgentThatWasWithdrawnMeanwhileIsNotStartedAfterAFailure`.
