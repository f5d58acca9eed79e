# J2 = T1. After "roll back, merge the fix, thaw", the train shipped the fault again

## How it showed

While the fix was being built, a commit that had been merged before it went to every host, with the fault.

## Cause

The oldest commit that might ship was worked out from the bars, and the thaw counted only once a later build had been barred too.

## Fix

The service records a floor (`state/floor.go`). From the withdrawal of a build until just after the thaw it follows the head of the branch, and
then it stays, whatever happens to the bar. The replicated state lets nothing below it depart, be prefetched or pass a gate, and no canary run is
planned for it. A fix may be pushed a moment before the thaw, so the floor goes on rising for one poll and 2 s, and nothing starts
meanwhile. After a withdrawal by 0.1.0 the floor is derived from the bar and the thaw.

## Cost

By reasoning: nothing starts for 3 s after such a thaw (with the default `poll`; 62 s at most), and the train then waits for the head's build.
If the head is bad, older commits wait for its fix. `ServiceRecord` has two new fields.

## Tests

`rollout.TestNothingOlderThanTheHeadAtAThawShips`.
