# OR7. Two approvals at once approved two releases

Found by a tester (a model), in "orders".

## How it showed

Two builds waited, and two operators approved the older. Both went to the last stage.

## Cause

An approval that names nothing took the oldest release that had none yet.

## Fix

It is refused while an older approved release is at the gate, and for two minutes after one has passed with this one waiting behind it. `approve --rollout` is new, since new settings had no other name.

Two other rules were considered. Pinning in the command leaves a race, since an approval is applied at once. Refusing whenever several wait breaks the manual's "the oldest", and still lets a second order through after a first that named its build.

## Cost

A second approval in a row must name its release.

## Tests

`state.TestASecondApprovalMustNameItsRelease`.
