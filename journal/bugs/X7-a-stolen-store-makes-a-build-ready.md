# X7. A stolen store makes a build ready with one true copy

Open.

## How it showed

One store ran, and had the build. A thief with the key of a store in another region listed the build in its inventory, without having fetched a byte, and the build was reported ready.

That breaks P7, which makes no exception for a store that lies. It does not break P11: no host activates anything but its goal, and a success still needs the hosts' own proofs. If the true copy is then lost, so is a build that was
confirmed (P10), though every host that has fetched it keeps its own.

## Cause

The leader takes a store's word for what it has verified and synced.

## Why there is no fix

Take a fleet with one store in each of two regions.

1. Both are honest. The second fetches the build, verifies it and syncs it. The build must become ready, or nothing ships (P9).
2. A thief runs the second's program with its key, but on a folder in memory, and never syncs.

Every node gets the same messages in both, so the build is ready in both, and P7 is broken in the second. A challenge for a random chunk would stop only the thief of the reproduction, who fetches nothing, and a store's key may fetch every build.
To wait for a third region would outvote one thief, but a fleet with stores in two regions, or with one of three cut off, could then ship nothing. Neither has been tried.

## Tests

`bug_x7_store_test.go` in knownbugs.
