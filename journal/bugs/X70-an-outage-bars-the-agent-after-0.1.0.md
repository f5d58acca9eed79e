# X70. In an upgrade from version 0.1.0, one outage barred a sound agent

Fixed: see the last section. It is what [W37](W37-outage-bars-a-sound-agent.md) had left.

## How it showed

By reading: LIMITS.md described it, and the README did not list it as a bug.

## Cause

An agent on trial that gets no permit has the binary of the agent before ask for one. That of version 0.1.0 cannot. It looks for an outage only after the new agent's 30 s, when that may be over.

## Fix

If the binary before gives no answer, an agent that has had no permit for 20 s puts its trial off all the same. The old agent hands over again only on a permit, so only after the outage.
This happens once in each rollout, or else an agent that can never connect would be started again until the deadline. The file `agents/put-off` in the data folder remembers it.

## Cost

By reasoning: in an upgrade from 0.1.0, an agent that cannot connect is started twice, and is caught about 25 s later. The data folder has one more file, which 0.1.0 ignores.

## Tests

`agent.TestATrialIsPutOffOnceInEachRolloutIfTheAgentBeforeCannotAsk` fails without the fix. The whole case was run by hand on real processes, once without the fix and once with it, on one host with the binary of 0.1.0.
Its relay was frozen for 30 s at the hand-over. Without the fix the upgrade was rolled back by a verdict. With it the trial was put off, and the upgrade succeeded.

## What is left

An outage at each of two hand-overs in one rollout still counts against the agent, if the second lasts for just its first 30 s. So does a single one, if the disk does not take the file. `knownbugs/run X70` shows the first.
No binary on the host can tell that from an agent that cannot connect, so a further try would only make it rarer, and none was built.

## Attacked

By reading, no faulty agent succeeds or is started for ever. Both versions clean only folders out of `agents`, so the file stays, and without it nothing is put off. No entry of the log has changed.
`TestTheAgentBeforeShowsWhetherThereIsAnOutage` is as strict as before: it now spells out the condition that the function which it called used to have.

One more cost was found. A rollout stalls after 120 s without progress, and a first wave of one host needs a second host to fail after the first. In the leader's test rig, hosts that each took 59 s to fail
brought a verdict, and at 62 s the rollout stalled. By reasoning a host now takes 55 to 60 s. So such an agent may be rolled back without a bar. This was not tried on real processes.

## No answer is no witness

The file `put-off` went with the support for 0.1.0, and one outage was enough again. Now a trial without a permit is put off unless the agent before has got one. That needs no memory.
An agent that can never connect is then, beside one of 0.1.0, started again and again in its first wave, until its rollout ends without a bar. `TestATrialIsPutOffIfTheAgentBeforeCannotAsk` was the reproduction.
This was not run with the real binary of 0.1.0.
