# X41. A rollback was reported as done, and left a later stage on the very release that it undid

## How it showed

In seed 94710022 of `explore`, a release passed two of three stages. Other builds went to the first stage only, and then that release was shipped again, and passed the two again.
An operator rolled back its second rollout in the first stage. The order succeeded, but the middle stage went on running the build, which was not barred.

## Cause

Such an order is refused if a later stage ran the release before, since it would have to lose that success too, and the refusal says how to order that. But the check looked only at what each stage was running.
The middle stage was running the second success, and returned to the first, which it had kept because of the last stage.

## Fix

The check looks at the release that each stage would be left with. `rollback --stage`, as the refusal advises, takes the release from every stage and bars its build.

## Cost

In that case an operator needs a second order. No format changes.

## Tests

`state.TestARollbackDoesNotReturnALaterStageToTheVeryReleaseThatItUndoes` fails without the fix. Later changes made the seed play otherwise. So it was run on the commit where it fails, and passes once this fix is applied.

## Attacked

The test fails without the fix, and it stays as it is. The state machine was given 12,000 random stories of three builds in three stages, each followed by a rollback in one stage.
Of those, 8,324 were carried out, and none left any stage on the release. The 304 refusals that named another stage all led to a rollback that worked. Without the fix, 12 of the first 3,000 stories left a stage on it.

The order now has another result than before, but no released log replays differently: entries of version 0.1.0 are applied by `control/legacy`, which has its own rollback, and the present rules have not been released.
A log written by an unreleased commit before the fix could, if it holds just such an order.
