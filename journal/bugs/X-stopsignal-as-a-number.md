# X-stopsignal. An image's numeric STOPSIGNAL became SIGTERM

## How it showed

Found by reading, and then shown by a test. An image with `STOPSIGNAL 3` or `SIGRTMIN+3` was sent SIGTERM.

## Cause

Only names of the ordinary signals were understood.

## Fix

Numbers and `SIGRTMIN+n` are understood too.

## Cost

None.

## Tests

`TestAnImageMayGiveItsStopSignalAsANumber`.

## Attacked

Somebody else read the fix, and ran its test. Nothing broke.
