# T15. A build that failed every request passed its canaries during an outage

## How it showed

Every request failed, on any build, while a commit that answers only errors was on the canaries. It passed, reached two counted hosts, was barred there, and could then have no trial.

## Cause

The verdict on the traffic was undecided, since the control failed as much, and a run whose verdict stays undecided passes.

## Fix

The verdict now says when the control hides the candidate: the candidate's hosts surely fail 40% of their requests, and the control's fail too many for that to count. Such a run ends without a
result, and begins an incident. It does not count among the runs after which a build is left to the waves. Probes are judged in the same way, so the incident lasts as long as the outage.

## Cost

By reasoning: with `traffic: judge`, the train waits for as long as the stable build and the canaries both fail about half of their requests. A commit that cures this still passes.
`CanaryRun` and `EndCanaryRound` have one more field.

## Tests

`TestNoBuildPassesItsCanariesWhileTheStableOneFailsItsRequestsToo`.

## Attacked

By reading only: Fleetwave cannot tell this outage from a stranger who makes about half of all requests fail, on the canaries and on the stable build. So such a stranger can now hold the train up, though not get anybody blamed.

In one of ten later runs, on an overloaded machine, `bad-build-in-a-traffic-outage` reverted the commit too late. Its record was not kept, and six runs with records all passed. That is [X6](X6-a-slow-moment-in-a-trial.md).

The stranger's hold on the train breaks no promise: while the stable build fails about half of its requests there is an incident, which P9 asks to be shown and does not count.
