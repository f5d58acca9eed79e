# TK6: applying what `config` printed sent held settings out

**Found by** a tester (a model).

**How it showed.** A setting was held for the next build. The printed file was applied unchanged, and the setting rolled out on the build that could not use it.

**Cause.** The lack of `--hold` was read as an order to end the hold.

**Fix.** The hold stays until `--end-hold` names it. A file that has the held settings and changes others too is refused without one of the two flags, since no one release can do both. In the API this takes `keep_hold`, so callers that send `roll_out` keep their meaning.

**Cost.** One more flag.

**Test.** `state.TestOnlyAnOrderThatNamesAHoldEndsIt`
