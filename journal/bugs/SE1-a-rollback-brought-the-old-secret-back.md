# SE1. The rollback of a running rollout brought the old secret back

Found by a tester (a model), in "settings".

## How it showed

All hosts baked a build with a new secret. After `rollback` they had the old secret.

## Cause

A stage kept its secrets only if its stable release changed.

## Fix

When an operator rolls back or aborts a rollout whose last wave has got healthy (see OR60), the stage keeps that rollout's secrets, and so do the releases at its gate.

Doing so in any wave was considered and dropped: the secret may be why the operator rolls back, and it would reach every host at once. So an early wave returns to the version that the other hosts still run, and the new one is no longer held: it rolls out by itself, in waves.

Still open: a verdict returns hosts to the old version, since the new one may be why the bake failed (OR67). So does an operator's rollback if a silent or failing host has kept the wave from getting healthy (ME6). The log would need the hosts' health for that.

## Cost

An early wave has the old version until then, which in a frozen service is after the thaw.

## Tests

`state.TestHostsKeepTheSecretOfARolloutThatAnOperatorEnds`, `state.TestASecretThatOnlyAnEarlyWaveHadGoesOnInWaves`.

## The forms that remained

See ME6 and OR67. An early wave still has the old value until the new one has rolled out by itself.
