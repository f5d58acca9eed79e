# J12. A host that replaced a dead one in an early wave got only the rest of the bake

## How it showed

A build that took its machine down after 20 s got through a bake of 30 s, on two hosts in turn, and went to every machine.

## Cause

Only a reported failure started a bake again.

## Fix

An early bake also starts again once its wave has had too few healthy hosts for 3 s, which is before any host is replaced.

## Cost

By reasoning: one more bake when an early wave loses over a tenth of its hosts for that long, even to a relay's restart.

## Tests

`rollout.TestAnEarlyBakeStartsAgainWhenItsHostsAreLost`.

## Attacked

Somebody else read the fix, and reran its reproduction. By reading, no wave opens while the one before lacks healthy hosts, so only a death in the last 3 s of a bake, while the last report still holds, goes unseen.
