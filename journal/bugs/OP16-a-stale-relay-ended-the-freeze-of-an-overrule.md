# OP16: One stale relay ended the freeze of an overrule

**Found by** a tester (a model), in "operations".

**How it showed.** The other relays had restarted. The leader kept a barred build by itself.

**Cause.** That of [CO17](CO17-one-stale-relay-ended-the-freeze.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `TestARelayThatKnowsNoGoalDoesNotEndTheWaitForKeep`.
