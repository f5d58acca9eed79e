# OR5. `rollback --secret` missed the waiting version

Found by a tester (a model), in "orders".

## How it showed

Just after a mistaken version 3 was set, hosts went back to the revoked version 1, and then on to 3.

## Cause

The order looked only at what ran or was rolling out.

## Fix

It is refused while a newer version waits, and names both. To cancel the waiting one would be a guess, since the live one may be what is bad.

## Cost

The operator must set the value that is wanted.

## Tests

`state.TestASecretDoesNotGoBackWhileANewerVersionWaits`.
