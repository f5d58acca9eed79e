# X30. A slow moment on a sound host serves as the second proof

## How it showed

In an attack on [S8](S8-a-stolen-relay-bars-a-build.md), on a busy machine, a build was barred although only one host failed its requests. In the leader's tests, one broken host stalls a rollout,
and the same host with a slow moment on another bars the build. That breaks D20.

## Cause

A verdict on the traffic needs proofs from two hosts. They were asked whether their requests had gone worse in any way, although the verdict was about errors.

## Fix

The challenge leaves latency out, as it does [in a trial](X6-a-slow-moment-in-a-trial.md), unless slow requests alone would make the verdict bad (`BadByLatency`). If that changes while the verdict waits, the hosts are asked afresh.

A host used to leave its running score out of such an answer altogether. It now uses the score for failed requests, or else errors that begin late in a wave could no longer be proved.

## Cost

A build that fails requests on one host alone, and slows others too little for a verdict, is now rolled back as stalled and not barred. No format has changed.

## Hosts of version 0.1.0

Such a host cannot leave latency out, and at first its answer was accepted as it was. To refuse it would mean that no build is barred for its errors until the agents have been upgraded, and a bad one would be tried again and again.

The leader now holds such answers against the requests that the hosts report. In each region, no more of them count than there are further hosts on the new build whose errors have raised their score, or that surely fail a tenth of their requests (`provenWorse`).
The cost is that an old host whose errors have only just begun confirms nothing until its relay has weighed them.

By its source, a relay of that version passes the challenge on unchanged. A stolen relay can take the field out and make up the counts, which is a case of [S8](S8-a-stolen-relay-bars-a-build.md).

## Tests

`rollout.TestASlowMomentDoesNotConfirmAnotherHostsFailedRequests` and `reconcile/testdata/traffic.txt` fail without the fix. It has not been tried on real processes.
The former reproduction is that test's case "they have one on version 0.1.0". For the second fix its relay also counts the errors of the old hosts that fail, as a real one does.

## Attacked

Somebody else attacked the first fix, and it stays as it is. The leader's test fails without the leader's part, and the transcript without the host's. Both run in virtual time.

Only read:

- A build that is bad by its errors is still proved by two hosts' errors, and one that is bad by its latency is asked about as before. The only bar that is lost is the one under "Cost".
- If `BadByLatency` changes, the proofs so far are dropped, but the five seconds that a verdict waits for them go on. A change just before their end stalls that rollout. The build is rolled back all the same, and can be barred in its next.
- Canaries keep no running score, so the host's part changes nothing in a trial.

Somebody else attacked the second fix too. The leader's test fails without it. In a service that always fails a tenth of its requests, every old host counted as having errors, so a slow moment still confirmed a verdict.
A host that fails under 40% now counts only if it has no past, or leans towards being worse than that, much as it would judge itself (`traffic.TestAHostThatFailsAsManyRequestsAsEverHasNoErrorsToConfirm`).

Only read: a verdict on errors rests on the same counts, so its hosts still confirm it. The test's relay used to report no errors for old hosts that fail, which no real one does. Its other cases are unchanged.

A third person read that mend, and its test fails without it. The leader sees only a region's totals. So a host without a past and without errors can make up for one that fails as many requests as ever, whose slow moment then still confirms a verdict.
That was not run. Both hosts that confirm it do fail requests.
