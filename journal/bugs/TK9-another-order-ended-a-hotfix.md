# TK9: a backend's rollback ended the frontend's hotfix

**Found by** a tester (a model).

**How it showed.** The frontend followed its backend's rollback, to a release from before its hotfix. Later commits shipped without the fix, and nothing named it.

**Cause.** Whether a hotfix was open was derived from the stable build.

**Fix.** A rollback that is not about the hotfix marks it as displaced, and it then stays open until a release with its change succeeds or an order names it. That covers a following rollback, the rollback of a commit or of settings beneath it, and that of a secret. See [the rule](../one-check-for-every-step.md).

**Cost.** After `rollback --to` past both a commit and the hotfix on top of it, commits wait for the merge or for `hotfix --end`.

**Test.** `state.TestAHotfixStaysOpenWhenAnotherOrderTakesItAway`
