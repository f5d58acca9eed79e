# CO27. `hosts` said "runs nothing" of a host that served a build which was rolled back

Found by a tester (a model), in "core".

## How it showed

A host kept a barred build, beside which the earlier one did not start, and another was shipped. `hosts` then said that nothing ran there.

## Cause

It asked only about the latest rollout's release, the goal and the good releases.

## Fix

It takes the release that the host reports, and looks that up in the whole record (`ReleasesOnRecord`).

## Cost

The lookup is kept until the record or the reports change, so a page of hosts makes it once.

## Tests

`rollout.TestNoReportTakesARollbackForDoneWhileAHostServesItsBuild`.
