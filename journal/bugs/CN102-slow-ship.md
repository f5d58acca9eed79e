# CN102: a slow `ship` undid a later one

**Found by** a tester (a model), in "input-fixes".

**How it showed.** A fix was shipped, or a rollback given, during an upload. The older build then went out over it.

**Cause.** Since the fix for BY1, orders came in the order in which their uploads ended.

**Fix.** `ship` reads the service's rollouts before and after its upload, and orders nothing if an operator has shipped, stopped or withdrawn one. A tester saw by reading that stopping had been left out at first (ME11). The first read once came before the path was looked at, so that a missing path could exit with 4, as mistakes.txtar showed. A condition in the order would be exact, but controllers of 0.3.0 would refuse every `ship`.

**Cost.** Two more reads. An order that is committed between the second and the start is not seen.

**Test.** cmd/fleetwave/testdata/slow-ship.txtar

## A rollback that is meant for an upload

A build has been registered, and no store has it yet. Somebody runs `rollback`. In one history they mean that upload. In the other the live release is bad, and the upload is a colleague's, or was killed long ago.

The order is now refused, with both meanings, if its giver began that upload in the last 15 minutes and since the rollout in question. That covers an interrupted `ship` too. Cost: whoever is uploading a fix, or shares a key
with somebody who is, must repeat the order with `--rollout`. The test is `state.TestARollbackIsRefusedIfItsGiverMayMeanAnUpload`.

Anybody else's order acts on what `status` shows, since each of a busy service's rollbacks would otherwise be refused. `knownbugs/run CN102` shows it.

A tester (a model) found that the refusal advised a freeze, which did not lift it, and an interruption that had already happened (CO175). A frozen service's rollback is no longer refused, and the words allow for an upload that has broken off.
That one is still refused, since the controllers cannot tell it from a slow one, and Ctrl-C followed by `rollback` is the likeliest way to bar the sound build.
