# X172. A host that can start neither of two stop-first builds hardly pauses

Open. It was found in the attack on [X170](X170-a-long-pause-after-an-outage.md#attacked), and is the same without that fix. No listed promise is known to be broken: it wastes the host's time.

## How it showed

On one host's state machine, the port was in use for both the stable build and its fallback. Ten minutes later the host still made 138 tries a minute, and verified a build for most of them.

## Cause

The pause after an error of the host doubles up to 5 s, but is kept for one release only. After a few errors the host turns to the other build, and the count begins again.

## What has been tried

Nothing: it was found too late for a fix to be tested. The likely fix is to keep the count when the host turns from one build to the other.

## Tests

`knownbugs/X172/testdata/internal/host/reconcile/bug_x172_test.go` is expected to fail. It has not been staged on real processes.
