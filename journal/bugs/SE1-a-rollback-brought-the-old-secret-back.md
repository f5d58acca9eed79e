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

## The early wave

In these two histories, an early wave is healthy with a new build and a new secret, and an operator runs `rollback`:

1. The build is bad, and the old value has just been revoked. The wave should keep the new one.
2. The new value is wrong, in a way that no health check sees. The wave should go back to the release that every other host runs.

That was first taken to show that there is no fix. But a last wave has the same pair, and there the rule decides: a secret goes back only by name. Two ways to apply it were designed. Starting the secret's own rollout in the same entry
would take it on to all hosts through the rollback's freeze. A lasting assignment was thought to give a stage two stable releases, which turns, soaks, `keep` and the bound on a goal's size take to be impossible.

The second was built, in about 250 lines. The hosts that were healthy were *ahead* of their stage: they got its stable release with the newer versions, as a good release of their own, so that agents needed no change.
They had a permit group and a rollout's id of their own, and the stage's stable release as their fallback. That lasted until the stage's next success, the secret's rejection or `rollback --secret`.
It passed `CASE=early` of the tester's script, turns and a restore, and 140 days of `explore`. It also mended what is left of OR61.

## Why that was undone

A tester (a model) broke it within twenty minutes, in "core-fixes-3":

| Find | What happened | Could it be mended? |
|---|---|---|
| CO170 | The old build hung at its start with the new secret, so the bad build served for another 60 s, past a short `rollback_deadline`. Before, that took no time. Under `stop-first` the host was down instead, and again a minute later. | No. Only a start shows whether the old build can use the secret, and a hung start looks like a slow one. |
| CO171 | The secret's own rollout chose the hosts ahead as its first wave. They did not restart, their traffic was not judged, and a wrong password reached every host. | Only while enough other hosts are left for a first wave. |
| CO173 | After a third value, no order took those hosts back to the first. | Yes. |

The fix thus made a rollback wait on a release that had never run, to spare one wave a value that all other hosts still have. The old bug is the smaller harm, so the wave goes back, and those three finds have gone with the fix.

What this page leaves open went when [secrets got rollouts of their own](../secrets-have-rollouts-of-their-own.md).
