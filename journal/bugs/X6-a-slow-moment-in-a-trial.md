# X6. A slow moment on one canary spoils a trial

## How it showed

On a very busy machine, `bad-build-in-a-traffic-outage` in `check/trains` reverted its culprit about 90 s late, and `errors-on-canaries` showed an incident while nothing was down.
In those two records three trials ended with "had passed before, and now the build failed on the canaries k1 (its requests went worse than those of earlier builds there)".
That was the sound parent, and no request to it had failed in those trials.

## Cause

A trial has too few hosts for the relays' verdict, so each host's own view decides (`provenFailures` in `rollout/canaryrun.go`, and `traffic.Worse`). That view counts slow requests too,
and about three in a short run are enough. The parent then fails by its latency, although the suspect has failed by its errors, and the trial is taken for an outage.
Each time costs 25 to 45 s with a bake of 5 s. No wrong revert was seen.

The same moment on the suspect's host failed the suspect. Two of those in a row would have convicted a sound commit.

## Fix

In a trial, failed requests count at once, as before. Slow ones fail a side only if a relay's score for one of its hosts also shows three bad reports (`StaysSlow`), and the host proves it.
They count against the parent only once the suspect has failed, and by something other than crashes or errors. Otherwise the parent's hosts are asked to leave latency out of their proofs.
A suspect still passes only if its hosts prove that it is no slower.

## Cost

A slow suspect fails about two reports later in each round. `Challenge` has a new field, `ignore_latency`, which the proof covers. A host of version 0.1.0 answers without it,
and that answer is accepted, so the bug remains on such canaries. A stolen relay can bring it back by taking the field out, but cannot put it in.

## Tests

`TestSlowRequestsCountInATrialOnlyIfTheyLastAndAreWhatTheSuspectFailsBy`, and `traffic.txt` in `host/reconcile`. `slow-moment-in-a-trial` in `check/trains` pauses the canaries' programs for 30 ms at a time during the trial.
It showed the false incident in both runs before the fix, and passed in three after it.

## Attacked

The scenario passed once more. On real processes, a build that adds 40 ms to each request was convicted on a group of four canaries, and reverted. With two canaries it passed them without a trial, and was barred in its last wave.
Both canaries were slow on every request, but on that busy machine the relays' verdict stayed undecided, and an undecided run passes. The fix does not touch runs outside a trial.

By reading, and left: a host that cannot leave latency out, or whose relay takes the field out, makes a slow suspect seem to fail by errors. If that is so for the suspect's side alone in both rounds, an outage that slows
every build could convict a sound commit. The hosts are swapped between the rounds, so that takes a stolen relay. The changes to the tests' `answer` and `challenge-traffic` alter nothing for the older tests.

## What is left

The conviction by a stolen relay has since been [fixed](S8-a-stolen-relay-bars-a-build.md#a-conviction-in-a-slow-outage). An undecided pass breaks no promise: a canary's pass is not a success, and the waves still judged that build and rolled it back (D51).
