# OR61. The rollback of a narrower last wave brought the old secret back

Found by a tester (a model), in "order-fixes".

## How it showed

A baking rollout had a new secret, for fewer hosts. Its rollback gave those the old value.

## Cause

The refusal of SE3 looked only at stable releases. Its remedy also failed while a later stage's rollout ran (OR66).

## Fix

It looks at a healthy last wave too, and the remedy begins with `abort` where that is needed.

Still open: `abort` is never refused, so it does return those hosts to the old value.

## Cost

As for SE3.

## Tests

`state.TestANewSecretNeverReachesAHostThatAFileHasShutOut`, `state.TestALaterStagesVerdictLeavesTheFirstOnItsData`.

## The forms that remained

`abort` is now refused in the first stage too, with an order that takes hosts to the old build under the new file. In a later stage it stays allowed, since nothing else can end that rollout.

Leaving the hosts that had the new value ahead of their stage mended that too, and [was undone](SE1-a-rollback-brought-the-old-secret-back.md#why-that-was-undone).

What this page leaves open went when [secrets got rollouts of their own](../secrets-have-rollouts-of-their-own.md).
