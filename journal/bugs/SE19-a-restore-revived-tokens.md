# SE19: A restore revived tokens

**Found by** a tester (a model), in "settings".

**How it showed.** An expired token enrolled an admin. So did a single-use token that had been used (M23, found in "core").

**Cause.** The backup's tokens were kept, and the fleet's clock went back with them.

**Fix.** A restore, or an overrule of a waiting controller, ends every token.

**Cost.** Tokens must be made again, those of autoscaling groups too.

**Test.** `TestARestoreRevivesNoToken`.
