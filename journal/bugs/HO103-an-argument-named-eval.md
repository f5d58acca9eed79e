# HO103. An argument named `eval` changed what a stored command means

**Found by** a tester (a model) that tried to break the fixes for hosts.

**How it showed.** `deno eval '... $PORT'` and `env -i sh -c '... $PORT'` ran under 0.3.0, and not after the upgrade.

**Cause.** The fix of HO90 left a quoted variable alone if any word of the command was a shell or `eval`.

**Fix.** Only the command itself counts.

**Cost.** `apply` refuses `nice sh -c '... $PORT'`, which needs double quotes.

**Test.** That of HO90.
