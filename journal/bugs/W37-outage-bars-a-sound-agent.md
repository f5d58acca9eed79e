# W37. An outage in a new agent's first 30 s got it barred

## How it showed

The only relay was frozen as a new agent started, and thawed when the launcher gave that agent up. The upgrade was rolled back, and the sound agent barred. For the other half of W37, see H7.

## Cause

The old agent looked for an outage only after the new one's time was up, when the outage might be over.

## Fix

The control runs at the same time. An agent on trial that has had no permit for 10 s has the binary of the agent before ask for one, for 10 s. If that gets none either, the trial is put off:
the new agent hands back, nothing is counted, and the old one hands over again on its next permit. If it gets one, the new agent has at least 10 s more, and is judged as before.

## Cost

By reasoning, one more restart of the agent in an outage of 20 to 30 s. A hidden subcommand, `ask-for-permit`, now passes between versions.
A binary of 0.1.0 cannot ask, so the first upgrade from that version was judged as before, until [X70](X70-an-outage-bars-the-agent-after-0.1.0.md).

## Tests

`agent.TestTheAgentBeforeShowsWhetherThereIsAnOutage` covers the control. The whole case was run by hand on real processes, before and after. The step `no-connection` of `TestUpgradesOfTheAgent` shows that a faulty agent is still caught after one start.

## Attacked

Somebody else froze the controller at the hand-over: the trial was put off after 20 s, and the upgrade then succeeded. The test above still passed when no trial was ever put off,
so `agent.TestATrialIsPutOffIfTheAgentBeforeGetsNoPermitEither` was added, and seen to fail.
