# Holding the train while hosts have given up on the stable build

## The problem

A fault that needs longer than the bake passes its rollout. Then every host crashes three times, gives up, and serves the build before. The next commit
still has the fault, passes too, and becomes the stable build. Now the fallback is bad as well. So the train must stop, but not for the fix, and nothing says which commit that is.

## Options

None but the last was built.

| Rule | Why not |
|---|---|
| Hold until an operator acts | The fix waits too, and P9 says that it ships unprompted. |
| Let through what was merged after the failure showed | An author often mends a fault within a minute, before any host has given up. And a busy branch has an unrelated commit every few seconds. |
| Let through what touches the same files, or names the commit | A fix may be in another file, and an unrelated change in the same. Either guess costs a fix or the fallback. |
| Begin an incident | A probe lasts one bake, so the stable build passes it and ends the incident. It also claims an outage. |
| **Try each new head on the first wave, for as long as the stable build lasted** | Chosen. It guesses nothing. |

"Lasted" is the time from the opening of the last wave until most hosts had given up, so about three lives of the program. It is capped at five minutes and at a quarter of the deadline.
A failure after the ordinary bake ends the rollout as stalled, which bars nothing and blames nobody. The train then waits for a new head. Hosts serve the sound build meanwhile,
so the wait costs clients nothing. If they serve nothing, there is no such wait. `promote` cuts it short, and a `ship` has none.

In virtual time, with 20 hosts, a bake of 1 s and a life of 10 s: the unrelated commit reached at most 4 hosts and was not tried again in 20 minutes, and the fix shipped in under two.

## Wrong guesses

- I took "gave up" for a lasting mark. A host drops it each time that it tries the stable build again, so the hold opened at every retry. The note now lasts while the build *keeps failing*, until it has been healthy for half of what it lasted.
- At first every failure under the hold was excused. After an outage, hosts sit on the fallback for a minute and look just the same, and the script `recovered-hosts` showed a build that died at its start going unbarred.
  The stable build did pass its bake, so only a failure after the bake can be its fault.

## What stays open

A fault that needs over five minutes passes the longer wave too. A new leader measures from the same opening to its own first look, so it watches for longer, and forgets the hold sooner
while hosts retry. Only the first stage is watched.
