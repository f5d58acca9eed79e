# TR4. `ship --build` ships a held commit

Found by a tester (a model), in "trains".

## How it showed

X and then Y were built, and X was held. `ship --build` took the build of Y to every host, and `where` denied it.

## Cause

Only `--commit` looked for a hold, and only on the commit that it named.

## Fix

Every order to ship passes one check, which finds the trees that gave the build in results, rounds and earlier releases. It refuses if each has a held commit. A release is named after one that has none.

## Cost

One pass over the commits for each order.

## Test

`TestNoOrderShipsAHeldCommit` in internal/control/state.
