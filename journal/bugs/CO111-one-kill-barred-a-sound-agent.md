# CO111. One kill on each of two hosts barred a sound agent

**Found by** a tester (a model), in "core-4".

**How it showed.** In the bake of an upgrade.

**Cause.** Any failure on trial made the host give up.

**Fix.** A SIGKILL from elsewhere on the first trial counts against the host, as a power cut does.

**Cost.** An agent that runs out of memory is tried twice.

**Test.** `TestAnAgentThatIsKilledOnItsFirstTrialGetsAnother`.

**Later.** An agent that alone was paused for over 15 s (`CASE=pause`) was thought to look like one that hangs. But the kernel tells a parent whether its child is stopped. The launcher now asks before it gives up,
and such an agent gets a second trial, like one that was killed. One that hangs still gets one. The launcher is the installed binary, so this takes the new package.
The tests are `TestTheWayBackFromATrial` and `TestAnAgentThatIsPausedOnItsFirstTrialGetsAnotherButNotOneThatHangs`.
