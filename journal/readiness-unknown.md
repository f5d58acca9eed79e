# A build's readiness can be unknown

## The problem

A build stayed ready for 30 s after one of its two stores had gone ([M34](bugs/M34-ready-with-one-copy.md)). A first fix called it not ready meanwhile. That was wrong more often:
every new leader did so until its stores had connected, and CI's chaos test caught it ([FL12](bugs/FL12-a-new-leader-called-a-build-not-ready.md)). The leader cannot tell the two cases apart, and had only two answers.

## What was chosen

`GetBuild` now has a `readiness` with a third value. It is ready only if the *present* inventories of connected stores of two regions list the build, and unknown if the log calls it ready without that.
The log's own view is unchanged, so a failover still resets no train. A publisher, which may hold the only other copy, goes on waiting while it is unknown.

| Option | Why not |
|---|---|
| Give no answer while in doubt. | Reads would hang for up to 30 s. |
| Also leave out the time in `ready` while it is unknown. | Every client of 0.4.0 reads its absence as "not ready", which is FL12 again. The chaos checker would have had to excuse that. |

So `ready` now only says when the build became ready. A client that still takes it for the answer is as wrong as it was before, for 30 s at most.

## The third copy

The plan was to add one after readiness. It turned out to exist: the catalogue has every store fetch every build.
`TestAThirdRegionGetsACopySoABuildStaysReadyWithoutOneStore` now shows it on real processes. A first try at that test waited for three copies in a fleet of two stores. Waiting for the third copy before a rollout was not tried, since one slow region would then delay every commit.

## What remains

Damage that nobody has read cannot be told from none. And a rollout that has opened goes on with one copy: to stop it would take hosts back from a build that they hold, and make no second copy. Both are stated as limits.
