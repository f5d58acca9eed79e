# N3. A build failed a canary run, and was then accepted as a rollout

## How it showed

Twice in one run of `chaos --mixed`, with seed 8811.

## Cause

- **The product.** A build had passed on canaries in two regions and succeeded in the first stage. As the control of a later commit's trial, it then crashed on a canary in the third region.
  A failure of a build that has succeeded counts for nothing, so the gates let it through, to that very region.
- **The checker.** Another build had passed, then failed under wrong settings, and shipped once those had been rejected. The checker lets an earlier pass count only for a sound build, and this one had a late fault that no canary had shown.

## Fix

A release is obsolete at a gate if, since it set out, its build has failed on canaries in a region where it has never passed, no incident explains that, and it has not passed since.
Where it has passed, a failure still says more about the region than about the build.

The checker lets the earlier pass count if bad settings kept the build from starting on every canary on which it failed, and not in the rollout.

## Cost

By reasoning: after such an accident, a sound release waits at its gate until it passes again, a later one arrives, or somebody approves its build.

## Tests

`rollout.TestAGateHoldsABuildThatHasSinceFailedOnCanaries` and `check.TestOnlyBadSettingsLetAnEarlierPassOfABadBuildCount`.

## Attacked

Somebody else read the checker's change, and narrowed it: it also excused a build that failed under bad settings and then under sound ones in the same run. The gate let a build through that had failed in
a tried and an untried region at once, which is mended. Both tests have those cases now. By reading, a canary that is itself broken holds a sound release as under Cost.
A third person read the narrowing and both tests. They only add cases, and excuse less.
An approval hid a later failure in another untried region: see T7.
A second reader read the rule for approvals by region, and did not break it.
