# X30. A slow moment on a sound host serves as the second proof

Fixed, except on hosts of version 0.1.0: see "What is left".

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

## What is left

A host of version 0.1.0 cannot leave latency out, and its answer is accepted. To refuse it would mean that no build is barred for its errors until the agents have been upgraded, and a bad one would be tried again and again.
By its source, a relay of that version passes the challenge on unchanged. A stolen relay can take the field out, which is a case of [S8](S8-a-stolen-relay-bars-a-build.md).

## Tests

`rollout.TestASlowMomentDoesNotConfirmAnotherHostsFailedRequests` and `reconcile/testdata/traffic.txt` fail without the fix. It has not been tried on real processes.
`knownbugs/run X30` shows what is left.

## Attacked

Somebody else attacked the fix, and it stays as it is. The leader's test fails without the leader's part, and the transcript without the host's. Both run in virtual time.

Only read:

- A build that is bad by its errors is still proved by two hosts' errors, and one that is bad by its latency is asked about as before. The only bar that is lost is the one under "Cost".
- If `BadByLatency` changes, the proofs so far are dropped, but the five seconds that a verdict waits for them go on. A change just before their end stalls that rollout. The build is rolled back all the same, and can be barred in its next.
- Canaries keep no running score, so the host's part changes nothing in a trial.
