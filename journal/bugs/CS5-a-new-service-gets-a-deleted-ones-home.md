# CS5. A new service's build gets the home of a deleted one

Found by a tester (a model), under faults.

## How it showed

A builder was down while a service was deleted and another of the same name was applied. The new one shipped the old one's token and cached object.

## Cause

Workspaces and the shared cache went by the name alone, so a deletion counted only if a builder saw the gap.

## Fix

A service's record has the time of its creation. A workspace stores that, and is discarded if it differs. The shared cache's keys include it.

## Cost

The field `created_unix_ms`, and one more request to the leader for each build. Services from before the upgrade keep their caches.

## Test

`TestANewServiceGetsNothingOfADeletedOneOfItsName`.
