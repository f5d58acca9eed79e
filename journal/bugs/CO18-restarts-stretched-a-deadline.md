# CO18: Restarting the controllers in turn stretched a deadline

**Found by** a tester (a model), in "core".

**How it showed.** A rollout with 120 s ended after 179 s and 31 rounds of restarts.

**Cause.** That of [CO22](CO22-restarts-revived-a-token.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `TestControllersThatRestartInTurnLoseNoTime`.
