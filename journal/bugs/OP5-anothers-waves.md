# OP5: a refused upgrade changed another's waves

**Found by** a tester (a model), in "operations".

**How it showed.** A careful upgrade went to all hosts at once, with the waves of a second admin's.

**Cause.** The waves were applied in one order, and the rollout started in another.

**Fix.** The order that starts it carries them.

**Cost.** Controllers of 0.3.0 refuse this order from the new command.

**Test.** `TestAnUpgradeHasItsOwnWaves`
