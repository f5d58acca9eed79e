# OR67: a verdict on a build brought the old secret back for good

**Found by** a tester (a model), in "order-fixes".

**How it showed.** All hosts had been healthy with a held secret. The build crashed, and they stayed on the old value.

**Cause.** Only an operator's rollback ended the hold.

**Fix.** Any rollback does, so the secret then rolls out by itself. Hosts cannot keep it at once: a build that crashes after a minute, and a wrong password that is first used after a minute, give the same reports. In the second case every host would stay down.

**Cost.** Hosts have the old value until that rollout, which in a frozen service is after the thaw. If the stable build cannot work with the secret, it is held again (OR80).

**Test.** `state.TestAHeldSecretThatHasWorkedOutlastsAVerdictOnItsBuild`

## Why hosts that are ahead do not mend it

An operator's rollback now leaves hosts [ahead](SE1-a-rollback-brought-the-old-secret-back.md#the-early-wave) with their secret. That was considered for a verdict too, and not built. Their fallback helps only if the program dies.
A wrong password that merely fails requests would stay on every host, with nobody at hand to name it, and the secret's own rollout would have no old hosts to be compared with.
