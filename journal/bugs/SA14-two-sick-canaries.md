# SA14. Two sick canaries could have a sound commit named

Found by `explore`, in [the work that was set aside](../work-set-aside.md).

## How it showed

On a busy branch, a commit's second round took another group than its first. So it could lose on two hosts, neither of which ever ran its control.

## Cause

The hosts of the last failure go to the control, but only if the round has their group, and it took any that was free.

## Fix

After one loss, a round waits for the group in which the commit failed.

## Cost

The second round can wait for up to one bake. The commit is held by then, so no train does.

## Test

`TestTheControlRunsWhereTheSuspectHasFirstLost`.
