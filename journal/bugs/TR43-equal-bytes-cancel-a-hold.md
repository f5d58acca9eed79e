# TR43. Equal bytes cancel a hold

Found by a tester (a model), in "trains".

## How it showed

The held X built to its parent's bytes. Once the parent had shipped, X was called live, and the next commit took its change to every host.

## Cause

`Contents.Has` counted any commit with the bytes of a release as part of it.

## Fix

It reads only the release's tree and the reverts in that. A build that is shipped by its id is never named after a held commit.

## Cost

A commit with the stable bytes is live only after its own rollout, which restarts nothing.

## Test

`TestEqualBytesEndNoHold` in internal/control/state.
