# X180. An outage after a verdict goes unseen on hosts that have counted 20 failures, and are not back on the stable build

Fixed. It was what the fix of [X150](X150-an-outage-that-no-count-shows.md) has left.

## How it showed

In the rig, four hosts had lately counted 20 failures of the stable build. An outage ended a sound build twice on each, which is a verdict ([X5](../../test/knownbugs)), and then the stable build did not start.
Five minutes later nothing ran, there was no incident, and the commit was still named as the likely culprit. With a count that rose from 5 to 8 there was an incident, and the name was taken back.
That breaks D38, and the word of the guarantees that a name is taken back if the stable build fails within a minute.

## Cause

A host reports no more than 20 failures. At that limit the leader goes by a loss of health, but only on a host where the stable build has worked since it left the barred one, and only until the next rollout opens a wave.
A host that accuses a build for two crashes need not have started the stable build at all. Its report is then the same whether that is failing or only starting.

## What has been tried

- **Going by the lack of health on every accuser.** That finds this outage. But with no outage, and a stable build that needs 3 s to start, it began an incident too, and took the name back. It was dropped.
- **Not tried:** waiting for a `start_timeout` first. That can outlast the minute in which accusers are watched, and a host may also be waiting for its turn or a permit.
  A sound fix needs news from the hosts, such as a dated proof of the stable build's last failure.

## Fix

The limit was the fault. From 20 on, a count goes round through five values, so a new failure changes it. The guess from a loss of health stays, for agents of 0.3.0.

## Cost

Relays keep four more sets at most. A leader of 0.3.0 does not read counts above 20, which is one more reason to upgrade controllers first.

## Test

`rollout.TestAnOutageBeforeTheStableBuildIsBackTakesANameBack`, whose counts are scripted. It has not been staged on real processes.
