# K43. A conviction bars nothing

Open. Found by a reader of the journal (a model).

P5, as it was agreed, has a trial's conviction bar the build. No train takes such a build, and `ship` refuses it for having failed on the canaries, until an admin says otherwise. But it is not among the bars, and canaries may run it again.

## Why it is not fixed

[The work that was set aside](../work-set-aside.md) barred it. But a sound commit is convicted too, in an outage that it alone feels ([X73](X73-an-outage-that-only-the-suspect-feels.md)), and no round tells that from a bad one.
With a bar its bytes could not pass again, even when its author lands it anew. So this clause and the promise that no sound build is barred cannot both hold. We keep the one whose harm ends by itself.

## Test

`knownbugs/run K43`.
