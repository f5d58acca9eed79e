# OR67: a verdict on a build brought the old secret back for good

**Found by** a tester (a model), in "order-fixes".

**How it showed.** All hosts had been healthy with a held secret. The build crashed, and they stayed on the old value.

**Cause.** Only an operator's rollback ended the hold.

**Fix.** Any rollback does, so the secret then rolls out by itself. Hosts cannot keep it at once: a build that crashes after a minute, and a wrong password that is first used after a minute, give the same reports. In the second case every host would stay down.

**Cost.** Hosts have the old value until that rollout, which in a frozen service is after the thaw. If the stable build cannot work with the secret, it is held again (OR80).

**Test.** `state.TestAHeldSecretThatHasWorkedOutlastsAVerdictOnItsBuild`

Letting only the healthy hosts keep it, with the old value as their fallback, was built for an operator's rollback, and [did more harm than the bug](SE1-a-rollback-brought-the-old-secret-back.md#why-that-was-undone).
After a verdict it would do more still: a wrong password that merely fails requests would stay on every host, with nobody at hand to name it.

What this page leaves open went when [secrets got rollouts of their own](../secrets-have-rollouts-of-their-own.md).
