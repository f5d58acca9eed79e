# OR8. A stale `apply` took back part of a section

Found by a tester (a model), in "orders".

## How it showed

An older copy with a new `soak` removed a colleague's `approval`. A copy from two changes ago passed too (OR9), and so did one with an old password in an address (CN31) or the old order of overrides (CN32).

## Cause

The guard compared checksums of the descriptions that people are shown, in which `stages` is one value and passwords are hidden. It knew only the value that the colleague had replaced.

## Fix

It compares each stored value, and each member of a list, with every earlier value up to the colleague's change.

## Cost

A service keeps 256 changes and not 64. Those that 0.3.0 has noted still guard whole sections. A controller of 0.3.0 that leads again during an upgrade does not recognise most of the newer ones (OR69).

## Tests

`state.TestAnOlderCopyWithAChangeOfItsOwnTakesNothingBackInThatSection`.

## Later tests

`state.TestAnOlderCopyTakesBackNothingThatItsDescriptionHides` covers OR9, CN31 and CN32.
