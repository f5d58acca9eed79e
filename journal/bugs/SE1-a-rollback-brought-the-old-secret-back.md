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

See ME6 and OR67. An early wave had the old value until the new one had rolled out by itself, which is mended below.

## The early wave

In these two histories, an early wave is healthy with a new build and a new secret, and an operator runs `rollback`:

1. The build is bad, and the old value has just been revoked. The wave should keep the new one.
2. The new value is wrong, in a way that no health check sees. The wave should go back to the release that every other host runs.

That was first taken to show that there is no fix. But a last wave has the same pair, and there the rule decides: a secret goes back only by name. Two ways to apply it were designed. Starting the secret's own rollout in the same entry
would take it on to all hosts through the rollback's freeze. A lasting assignment was thought to give a stage two stable releases, which turns, soaks, `keep` and the bound on a goal's size take to be impossible.

The second has now been built, in state/ahead.go. The hosts that were healthy are *ahead* of their stage: they get its stable release with the newer versions, as a good release of their own, just as an earlier stage does. So agents need no change.

- They have a permit group of their own, since whether a permit may be extended is read from a group's first assignment.
- Their release has an id of a rollout of its own. Hosts count failures by that, and would otherwise give up on the fallback too.
- Their fallback is the stage's stable release, in case only the new build could use the secret.
- They stop being ahead at the stage's next success, when the secret is rejected, or when that very release fails. `rollback --secret` now reaches them, which is the order for the second history. `rollback` and `status` name it.

Cost: if only the new build can use the secret, and the old one passes its health check all the same, these hosts serve badly until `rollback --secret` or the verdict on the secret. Such a rollback revokes the stable release's permits too, as that of a last wave does. These hosts are no control in a comparison. If the next candidate fails on one, it has the old value until that rollout ends.
A stage remembers two such sets of versions, and none if its settings nearly fill a goal. Under a leader of 0.3.0 they have the old value.

Tests: those of state/ahead_test.go, and `CASE=early` of the tester's script, which shows the bug without the change.
