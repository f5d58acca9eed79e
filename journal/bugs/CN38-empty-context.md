# CN38: an empty `--context` shipped to the current fleet

**Found by** a tester (a model), in "connectors".

**How it showed.** `ship --context "$STAGING"` with the variable unset went to production.

**Cause.** The command read an empty value as a flag or an argument that had been left out.

**Fix.** As for [CN13](CN13-empty-path.md). A `FLEETWAVE_IDENTITY` that is set but empty had the same effect, and is refused too.

**Cost.** A script that passes an empty value for "none" must leave the flag out.

**Test.** `TestEveryCommandRefusesEmptyAndRepeatedValues`, `TestAnEmptyIdentityVariableDoesNotMeanTheCurrentContext`
