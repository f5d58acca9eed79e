# X81. After a change of leader, old failures made an incident of a true verdict

## How it showed

In seed 11226 of `chaos --mixed`, a bad build got its verdict. Half a second later `status` showed an incident: "now the stable one fails too" on two hosts. Both were healthy on the stable build,
and the failures were from an outage a minute and a half before. A host that was no canary was then borrowed twice to probe that incident, which breaks P4.

## Cause

For a while after a verdict, the leader looks for new failures of the stable release on the accusers. It compares their reports with those from before the rollout started anywhere. A leader that takes over
later uses the first that it has. This one was elected while the hosts' agents were frozen, so it had none, and all their old failures looked new.

## Fix

A leader that took over after the first wave opened compares each host with the first report in which it is healthy, or has failed on the new build. Old entries replay as before.
The rule of [X115](X115-old-failures-of-silent-hosts.md) has since replaced this one.

## Cost

Under such a leader, a failure of the stable release before that first report no longer begins an incident after the verdict. The next failure does, unless the host has
already counted 20, which is the most that it reports.

## Tests

`rollout.TestANewLeaderMakesNoIncidentOfOldFailuresThatItHearsOfLate` fails without the fix. It also shows that a new failure still begins an incident.

## Attacked

The first fix compared with the reports at the verdict, and so could miss a real outage. If that began after the election, and the counts did not rise again after the verdict, there was no incident
and a sound build kept the blame. `rollout.TestANewLeaderMakesAnIncidentOfFailuresThatBeginBeforeItsVerdict` passed before that fix and failed with it. Noting each host's first report passes both tests,
and 60 new seeds of `explore` with stages and outages.

Somebody else then attacked the second fix, in the rig. It held with a leader that was elected while three hosts of four were silent, and with a further election just after their return.
But the same false incident comes under a leader that was there before the first wave, if the hosts are silent at the first start. That is [X115](X115-old-failures-of-silent-hosts.md).
