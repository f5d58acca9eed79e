# SE7: shipping the stable build again sent held settings out

**Found by** a tester (a model), in "settings".

**How it showed.** The old build ran with a held file and a held secret.

**Cause.** `ship` took all waiting changes, where the train left out the held ones.

**Fix.** The command asks for `leave_held`. Making that the rule for every caller was tried first, and three tests failed: in the API, settings without `roll_out` are documented to go with the next rollout of any build.

**Cost.** `apply --hold` and `ship` of the same build no longer roll settings out. Apply them without the flag.

**Test.** `state.TestShippingTheStableBuildAgainLeavesWhatIsHeld`
