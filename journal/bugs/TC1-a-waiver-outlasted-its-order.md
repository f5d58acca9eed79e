# TC1: a waiver of the floor outlasted its order

**Found by** a tester (a model) who read an earlier fix, on real processes.

**How it showed.** Long after a confirmed exclusion had ended, a rollout succeeded on two hosts of eight, with nothing confirmed.

**Cause.** The waived hosts were pruned only by the next confirmation.

**Fix.** A host loses its waiver as soon as no order names it.

**Cost.** None.

**Test.** `TestAConfirmationEndsWithItsOrder`, and the script.
