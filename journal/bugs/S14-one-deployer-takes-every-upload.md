# S14. A deployer of one service stopped every service's uploads, by sending nothing

## How it showed

With 128 idle connections at each store, a limited key kept an admin's `ship` of 25 bytes waiting for 99 s.

## Cause

A store had one pool of 128 places for all publishers.

## Fix

A team gets another place only while it has fewer than are free. So it can take half, a second team half of the rest, and so on. Limited roles for the same
services are one team, however many names a token has enrolled. Downloads are shared in the same way. An offer of a part that does not exist, which held its place for ever, is refused.

## Cost

One team has 64 connections to a store at most, where it had 128. Beyond that its uploads go to another store, or wait.

## Tests

`store.TestOneTeamCannotTakeEveryPlaceForUploads`.

## Attacked

Somebody else ran the reproduction again, and read the fix against the report. Nothing broke. No new case was run.
