# C12. One flipped bit in log.db made a controller crash at each start

## How it showed

With a bit flipped in a page's count of overflow pages, the check at the start passed, and the first write panicked with "page 3 already freed".
In the list of free pages the same damage tied the tree in a knot, and the next read took memory without end.

## Cause

The check read every entry, but nothing checked Bolt's pages or its free list.

## Fix

Before Bolt opens the file, `consensus/pages.go` walks it: every page must be within the file, well formed and used once, with its keys in order.
A log that fails is set aside like any other damaged one. We did not use Bolt's `Tx.Check`, which runs on a goroutine where a bad address kills the
process, and loops over a damaged count. Copying the entries to a new file would need room, and a controller must start on a full disk.

## Cost

By reasoning: the file is read once more at each start. The check knows Bolt's file format 2, and leaves any other to Bolt.

## Tests

`consensus.TestALogWithADamagedPageIsSetAsideOrCanBeWritten`, `consensus.TestASoundLogIsNeverTakenForDamaged`.

## Attacked

4,000 random bits were flipped in the heads of pages, one at a time. Each log was set aside, or could be written and opened again.
