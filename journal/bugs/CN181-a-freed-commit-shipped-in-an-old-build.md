# CN181. A freed commit shipped in a build from before a new `verify`

Found by a tester (a model), in "connectors-5".

## How it showed

A later commit had been built both with and without a held one, and had shipped without it. `verify` was added, the held commit was freed, and it went out unchecked.

## Cause

New commands sent only waiting commits back to the builders. A shipped commit kept its build of the tree in which the other returns.

## Fix

New commands take away each commit's builds of other trees, and that of a tree in which a commit is returning. A build that a rollout has carried stays.

## Cost

One more build after such a change.

## Test

`TestAFreedCommitShipsInNoBuildOfFormerCommands` in internal/control/state.
