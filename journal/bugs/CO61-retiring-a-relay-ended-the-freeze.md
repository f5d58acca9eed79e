# CO61: Retiring a burnt relay ended the freeze of a restore

**Found by** a tester (a model), in "core-fixes".

**How it showed.** The only relay left was stale, the leader took its word, and hosts got a barred build.

**Cause.** The rule of [CO17](CO17-one-stale-relay-ended-the-freeze.md) asked only the present relays.

**Fix.** Once a relay is retired during the wait, only an operator ends it.

**Cost.** That `keep`.

**Test.** `TestRetiringASilentRelayDoesNotEndTheWaitForKeep`.
