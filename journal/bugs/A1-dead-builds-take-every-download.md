# A1. Builds that never arrived stopped every later service from becoming ready

## How it showed

After 80 refused ships to a frozen service, a build of another service reached one store and never the second.

## Cause

A node downloads 64 builds at once, and took them in the order of the services' names. A build that nobody had kept its place for ever.

## Fix

When more builds are wanted than there are places, they take turns. The catalogue says which builds some store has, and those go first, so
no number of dead builds delays them. A download that has stalled goes to the back of the line. Among equals, every service's most urgent build comes before any service's second.

## Cost

One new field in the catalogue, which is therefore sent once more for each build. With an older leader, turns alone apply.

## Tests

`swarm.TestBuildsThatNobodyHasDoNotKeepOthersWaiting`.

## Attacked

Somebody else ran the reproduction again, and read the fix against the report. Nothing broke.
Then it held on real processes with 70 services of one refused build each, and again with a store that had lost its disk: a ship took under 3 s.
