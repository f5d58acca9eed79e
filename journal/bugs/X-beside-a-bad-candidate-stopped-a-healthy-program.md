# X-beside. A bad candidate got a healthy program stopped

## How it showed

In seed 9402 of `chaos --mixed`, two canaries served nothing for 13 s, and a request to each timed out (P3). Each served a healthy earlier candidate, beside which the next never got ready.
The controllers were then lost for some 20 s. When a permit came, each host stopped its healthy program, although it had never tried the fallback beside it.
The controllers had been restored from a backup, so the goal then assigned the bad candidate again, and clients waited for that in vain.

## Cause

The fix of [H14](H14-bad-build-blocks-its-rollback.md) took any failed start beside a healthy program that had left the goal as a sign that this was in the way.

## Fix

A candidate may simply be bad. So only a good release's failure counts against a healthy program, as it already did against an unhealthy one of a good release (`reconcile/crowding.go`).

## Cost

By reasoning: one more failed start, if the healthy program really is in the way.

## Tests

`reconcile/testdata/crowding-by-a-candidate.txt`, which fails without the fix.

## Attacked

The transcript fails without the fix. One case was left: the candidate failed while the serving program was unhealthy, and that recovered before a permit came. It was then stopped, healthy, although the
fallback had never been tried beside it. A candidate's failure now counts only for as long as the program is unhealthy. `reconcile/testdata/crowding-after-a-recovery.txt` fails without that mend,
and also shows that a program which really is in the way still goes. Seed 9402 was not run again.

A third reader saw that transcript fail without the mend, and by reading found no wrong stop that it causes. A candidate's failure can replace the note of a good release's. If the program then recovers,
the good release must fail once more before it is stopped, which is the cost above. `wasInTheWay` still holds after a recovery, but that only affects a report, and makes a later start wait for the program's exit.
