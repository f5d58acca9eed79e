# OP48: after a restore, a first upgrade could be neither kept nor rolled back

**Found by** a tester (a model), in "operations-3".

**How it showed.** Both orders asked for a service file, which the agents have none of.

**Cause.** Only `upgrade` made that service.

**Fix.** `keep` makes it if a relay has its goal.

**Cost.** One more question to each relay.

**Test.** The tester's script.

## What the fix broke

A tester (a model) saw by reading that `keep` also made the service again after its deletion. A deleted goal now counts as none. That has no test.
