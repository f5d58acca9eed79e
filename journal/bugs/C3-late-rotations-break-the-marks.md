# C3. From the 27th rotation of the keys, the stores could not save the log's mark

## How it showed

With one controller of three down, every order was refused with "no store can be reached", although both stores were up. No node logged why.

## Cause

A signed mark carried every root that the fleet had had. A witness keeps a mark and a fence in a slot of 32 KiB.

## Fix

Marks leave the roots out, as goals do. The connection that carries them sends the member list first, and that has the roots.
A witness that cannot save a mark logs the reason, once a minute.

## Cost

None. Marks are smaller, and 0.1.0 reads them.

## Tests

`witness.TestAMarkAndAFenceFitAfterTheLastRotation`.

## Attacked

`doctor` still called a store fine that could not save its mark. It now gives the store's reason (`mark-not-saved.txtar`), from the new field `DescribeResponse.refused_marks`.
The test's mark named one store. It now names a hundred, with the longest names, and excuses all but one.
Somebody else read that change: it is as strict, on a larger mark.
