# Finds in the fixes to commits, build scripts and comparisons

Each script exits with 1 if its fault shows. `CONTROL=1` leaves the trigger out. "Before" is 857423b8.

## TR140. Held commits that return at once stop the train (no regression)

**What happens.** Nine bad commits are held. `apply` adds a `verify`, so all return in one tree, and a sound commit that is merged next is not live after 100 s, although builds take a second. It first showed twice under a random load with such applies.

**Promise.** D40 and D44: a held commit does not keep the rest from shipping.

**Cause.** See journal/bugs/TR140. After the fix the commits are still found one after another. One run, on busy cores, was still at the ninth after 100 s, and one shipped within its 110 s.

## How often

Each entry is the runs that showed the fault, of all runs.

| Find | Before | With the first fix | Control | After the mend |
|---|---|---|---|---|
| TR130 | 0 of 1 | 3 of 3 | 0 of 1 | 0 of 2 |
| TR131 | 0 of 1 | 2 of 2 | 0 of 1 | 0 of 1 |
| TR132 | 1 of 1 | 1 of 1 | 0 of 1 | 0 of 2 |
| TR133 | 0 of 2 | 4 of 4 | 0 of 2 | 0 of 2 |
| TR134 | 0 of 1 | 2 of 2 | 0 of 1, run after the mend | 0 of 1 |
| TR135 | 0 of 1 | 2 of 2 | 0 of 1 | 0 of 1 |
| TR140 | 1 of 1 | 1 of 1 | 0 of 1, run after the mend | 1 of 2 |
