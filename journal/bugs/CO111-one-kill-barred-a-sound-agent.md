# CO111. One kill on each of two hosts barred a sound agent

**Found by** a tester (a model), in "core-4".

**How it showed.** In the bake of an upgrade.

**Cause.** Any failure on trial made the host give up.

**Fix.** A SIGKILL from elsewhere on the first trial counts against the host, as a power cut does.

**Cost.** An agent that runs out of memory is tried twice.

**Test.** `TestAnAgentThatIsKilledOnItsFirstTrialGetsAnother`.

**What is left.** An agent that alone is paused for over 15 s looks like one that hangs, and is barred (`CASE=pause`). A second try would double the time for which a hung agent's host takes no orders, and the lab demands one start. It was not built.
