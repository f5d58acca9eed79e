# OR40: a file with several services was refused for a long name

**Found by** a tester (a model), in "orders".

**How it showed.** "The request, or its key, is too large", with no `--key`.

**Cause.** The command added the service's name to the key.

**Fix.** Such a key is hashed if it would be too long. Others stay as they were, so repeats still match.

**Cost.** None.

**Test.** `cli.TestALongNameLeavesAnOrdersKeyWithinTheLimit`
