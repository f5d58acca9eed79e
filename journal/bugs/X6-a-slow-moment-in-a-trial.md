# X6. A slow moment on one canary spoils a trial

Open.

## How it showed

On a very busy machine, `bad-build-in-a-traffic-outage` in `check/trains` reverted its culprit about 90 s late, and `errors-on-canaries` showed an incident while nothing was down.
In those two records three trials ended with "had passed before, and now the build failed on the canaries k1 (its requests went worse than those of earlier builds there)".
That was the sound parent, and no request to it had failed in those trials.

## Cause

A trial has too few hosts for the relays' verdict, so each host's own view decides (`provenFailures` in `rollout/canaryrun.go`, and `traffic.Worse`). That view counts slow requests too,
and about three in a short run are enough. The parent then fails by its latency, although the suspect has failed by its errors, and the trial is taken for an outage.
Each time costs 25 to 45 s with a bake of 5 s. No wrong revert was seen.

## Fix

None has been tried. A control could fail only by the measure by which its suspect failed, or a verdict on latency could need more requests.

## Tests

`slow-moment-in-a-trial` in `check/trains` pauses the canaries' programs for 30 ms at a time during the trial. It has been run once, and showed the false incident.
