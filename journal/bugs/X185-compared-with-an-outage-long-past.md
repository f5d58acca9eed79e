# X185. A bad build passes a comparison with an outage long past

Fixed since: [the record has the time at which an ending gave way](../going-back.md). It came with the fix of [X165](X165-a-bare-majoritys-deadline-left-no-mark.md), and was never released.

## How it showed

In the leader's test rig, during the attack on X165. A build was shipped during an outage, and ran out of time while the controllers were a bare majority.
An hour after the outage came a commit that is bad only when every host has it. Its last wave was compared with the outage, and it succeeded. Without that fix it does not.

By reasoning, the same follows under `if_missing: pass` if Prometheus no longer has the data of that time.

## Cause

Such an ending does not say when the build left the hosts, so the baseline always skips that rollout. Only a later rollout that succeeds, or is followed by the pause, ends that.

## Why it is open

No mend has been tried. These were considered:

- The ending's wall clock says when the time ran out. But controllers that were down for longer roll back later, and the retry would be compared with its own build, as in X165.
- A leader could remember when it first saw the ending. The next leader would not know that, and would choose another baseline for the same rollout.
- The state could keep the fleet time at which such an ending was applied, outside the ending. That looks right, but changes the state's format, and there was no time to test it.

The fix of X165 stays, because that bug was worse: the train's own retry showed it, and it needed no outage.

## Test

`knownbugs/run X185`.
