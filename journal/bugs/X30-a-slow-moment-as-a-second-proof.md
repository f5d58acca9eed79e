# X30. A slow moment on a sound host serves as the second proof

## How it showed

In an attack on [S8](S8-a-stolen-relay-bars-a-build.md), on a busy machine, a build was barred although only one host failed its requests. In the leader's tests, one broken host stalls a rollout,
and the same host with a slow moment on another bars the build. That breaks D20.

## Cause

A verdict on the traffic needs proofs from two hosts. They are asked whether their requests have gone worse in any way, although the verdict is about errors.

## Fix

None yet. The challenge could leave latency out when the verdict is about errors, as it does [in a trial](X6-a-slow-moment-in-a-trial.md). That has not been tried.

## Tests

`knownbugs/run X30`.
