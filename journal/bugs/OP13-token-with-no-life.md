# OP13: a token with no life lasted an hour

**Found by** a tester (a model), in "operations".

**How it showed.** `token create --ttl 0s` gave one.

**Cause.** Zero stood for no flag.

**Fix.** As for [CN39](CN39-empty-name.md).

**Cost.** None.

**Test.** `TestValuesThatWouldBeTakenForNoneAreRefused`
