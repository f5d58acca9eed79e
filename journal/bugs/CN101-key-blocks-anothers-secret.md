# CN101: one team's key blocked another's secret

**Found by** a tester (a model), in "input-fixes".

**How it showed.** The second `secret set` was refused.

**Cause.** The fix for OR42 compares services, and an order for a secret has its service elsewhere.

**Fix.** That service counts.

**Cost.** None.

**Test.** `TestAnotherAuthorMayUseAKeyForAnotherServicesSecret`
