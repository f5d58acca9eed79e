# CN39: an empty `--name` gave a token for anybody

**Found by** a tester (a model), in "connectors".

**How it showed.** It enrolled two admins. With `--ttl 0s` a token lasted an hour.

**Cause.** The command read an empty value as a flag or an argument that had been left out. So it did with a zero.

**Fix.** As for [CN13](CN13-empty-path.md). Durations below a millisecond and negative numbers are refused in the same place. The JSON API refuses empty text in this order too.

**Cost.** A script that passes an empty value for "none" must leave the flag out.

**Test.** `TestEveryCommandRefusesEmptyAndRepeatedValues`, `TestValuesThatWouldBeTakenForNoneAreRefused`

## The forms that remained

In JSON, `"ttlMs": 0` is now refused too. Test: `TestATokenForNoServiceOrNoTimeIsRefused`.
