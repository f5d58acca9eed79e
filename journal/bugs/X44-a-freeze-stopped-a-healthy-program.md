# X44. A host that was frozen during a rollback stopped its healthy program first

## How it showed

In seed 105004862 of `explore`, a host was frozen for a minute just as it started the earlier build. After the thaw it stopped the rolled-back program, which was serving well, before it started the other. That breaks P3.

## Cause

A rolled-back program is stopped first if another has failed to start beside it, and half of the rollback's deadline has passed. The start whose permit had run out counted as such a failure, and the freeze supplied the time.

## Fix

Beside a healthy program, the first start that comes to nothing before its program runs shows nothing. The second counts, since a program that has used up the host's threads has that effect too.

## Cost

One more try, which follows at once. Two such accidents beside one program still get it stopped first.

## Tests

The transcript `reconcile/testdata/crowding-and-a-freeze.txt` fails without the fix. The seed passes with it.
