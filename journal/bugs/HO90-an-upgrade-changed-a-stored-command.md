# HO90. An upgrade changed what a stored command means

**Found by** a model that read the fix of CN11, and then shown on real processes.

**How it showed.** Redis ran with `--dir '$DATA/redis'` under 0.3.0. After the upgrade it served from an empty folder that was called `$DATA`.

**Cause.** Hosts had stopped filling variables into a shell's text, also where the shell does not.

**Fix.** Hosts fill them in just where the shell would not: in single quotes and quoted here-documents. That is not what such text means to a shell, so `apply` refuses it, and names both ways to write it. What is quoted for `envsubst`, `eval`, `trap` or a further shell is left alone by both.
A mark on new releases was rejected: a job that applies its unchanged file would then have moved the store to the empty folder after all.

**Cost.** A file with `sed 's/$PORT/.../'` must say `"s/\$PORT/.../"`.

**Test.** `TestAQuotedVariableIsFilledInForAStoredReleaseAndRefusedInANewFile` in internal/fleet, and `TestAStoredReleaseKeepsAVariableThatIsInSingleQuotes` in internal/host/supervisor.
