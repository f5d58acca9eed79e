# SE34. After a rollback, a gate passed the old secret on

Found by a tester (a model), in "settings".

## How it showed

The first stage kept a held secret through a rollback. The others never got it, and `status` showed nothing waiting.

## Cause

The change waited again as held, though the build that it was held for had come and gone.

## Fix

A secret that the first stage keeps is no longer held. It goes through the gates by itself, where `status` shows it. Putting it into the release at the gate would have skipped its soak, or used an approval that was given without it.

## Cost

One more approval.

## Tests

`state.TestAHeldSecretThatTheFirstStageKeepsGoesOnToTheOthers`.
