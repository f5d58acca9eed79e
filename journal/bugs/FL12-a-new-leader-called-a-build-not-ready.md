# FL12. A new leader called a sound build not ready

**Found by** CI.

**How it showed.** `TestChaosWithEverythingMixed` failed once, with "P7: build ... was started at 12.040 s, but was not ready at 19.769 s". That seed has a controller lose power at 13.7 s, and a partition that ends at 19.2 s.
CI's history was not kept, and the next run of that seed passed. Only a read that falls between an election and the stores' return shows it.

**Cause.** A change for [M34](M34-ready-with-one-copy.md) had `GetBuild` say ready only while stores of two regions were in reach. A new leader has none in reach until they connect.
The checker rightly holds that a build stays ready through so short a break.

**Fix.** That change is undone. Teaching the checker to excuse such reads was the other way, but it would have loosened a fault test.

**Cost.** That form of M34 is open again: a build is shown as ready for 30 s after one of its two stores has gone.

**Test.** `TestABuildIsStillReadyUnderALeaderThatItsStoresHaveYetToReach`, on real processes. It failed 3 of 3 times before the undo.
