# OR10: `limits set` lost a confirmed cap

**Found by** a tester (a model), in "orders".

**How it showed.** Two at once both exited with 0, and one cap was left.

**Cause.** The command read all caps, and sent all back.

**Fix.** The order names the caps that it changes. A version would refuse one of two orders that do not conflict.

**Cost.** Controllers of 0.3.0 refuse this order from the new command.

**Test.** `TestAnOrderChangesOnlyTheCapsThatItNames`
