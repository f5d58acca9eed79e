# TK4: a hotfix took a frozen commit to every stage

**Found by** a tester (a model).

**How it showed.** A freeze kept a commit at the second stage's gate. A hotfix had to be made on top of that commit, and passed the freeze with it.

**Cause.** The hotfix was compared with the first stage alone.

**Fix.** It is refused, both when its ref is found and when it starts, if a freeze or a doubt keeps the first stage's release from a later one. The refusal names the commits, and `--take-along` overrules it. The order cannot be carried out as it is meant, since every stage gets the same release. See [the rule](../one-check-for-every-step.md).

**Cost.** One more flag in that case.

**Test.** `state.TestAHotfixTakesNoFrozenReleaseThroughAGateUnasked`
