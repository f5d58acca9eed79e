# M45. Reverts are late

Narrowed by [SA12](SA12-rounds-that-were-played-twice.md). Found by a reader of the documents (a model), as the rest of [N5](N5-a-round-that-was-not-side-by-side.md#late-culprits).

## What is left

Take several held commits. In one history each is bad, and in the other some are fixes for the first. Only rounds that put them together tell these apart, and a revert cannot be undone.
So it waits for those rounds, to which [K12](K12-reverted-although-fixed.md)'s fix has added some. Later commits ship meanwhile. `knownbugs/run M45` shows it.

Rounds after a first loss also give way to the newest commit's build. In the leader's tests, with one builder that could only just keep up with the branch, a second round did not begin in 100 s.
