# CN107: a silent host that was included again held its rollout up

**Found by** a tester (a model), in "input-fixes".

**How it showed.** `ignore_silent` had left it out, and now the rollout waited for it.

**Cause.** The fix for OP3 put every returning host in the count.

**Fix.** It applies that rule again.

**Cost.** None.

**Test.** `TestASilentHostThatIsPutBackIsStillIgnored`
