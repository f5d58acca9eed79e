# SD15. A revert reached the backend before the frontend

**Found by** a tester (a model), on real processes. The manual had admitted it, and it was known as part of U15.

**How it showed.** The frontend called a backend that had lost what it needed, for the whole of its own rollout.

**Cause.** A revert was ordered like any other commit.

**Fix.** The revert of a live commit goes [through the chain from its end](../reverts-in-a-chain.md).

**Cost.** Such a revert, and the backend's commits behind it, wait for the frontend's rollout.

**Test.** `TestARevertGoesThroughAChainFromItsEndAndItsRevertFromTheStart` and the others in internal/control/state/chainreverts_test.go, and `checkRevertOrder` in `explore --with order`.
