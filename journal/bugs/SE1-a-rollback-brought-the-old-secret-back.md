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

## Why the early wave stays so

In these two histories, an early wave is healthy with a new build and a new secret, and an operator runs `rollback`:

1. The build is bad, and the old value has just been revoked. The wave should keep the new one.
2. The new value is wrong, in a way that no health check sees. The wave should go back to the release that every other host runs.

The orders and reports are the same. In the first, all the other hosts still have the revoked value too, so keeping the new one saves only the wave. In the second, keeping it leaves a confirmed rollback without effect. So the wave goes back.

Two ways to choose otherwise were designed, and not built. Starting the secret's own rollout in the same entry, with the wave's hosts, would take it on to all hosts through the rollback's freeze. A lasting assignment for those hosts would give a stage two stable releases,
which turns, comparisons, soaks, `keep` and the bound on a goal's size all take to be impossible.
