# CN102: a slow `ship` undid a later one

**Found by** a tester (a model), in "input-fixes".

**How it showed.** A fix was shipped, or a rollback given, during an upload. The older build then went out over it.

**Cause.** Since the fix for BY1, orders came in the order in which their uploads ended.

**Fix.** `ship` reads the service's rollouts before and after its upload, and orders nothing if an operator has shipped, stopped or withdrawn one. A tester saw by reading that stopping had been left out at first (ME11). The first read once came before the path was looked at, so that a missing path could exit with 4, as mistakes.txtar showed. A condition in the order would be exact, but controllers of 0.3.0 would refuse every `ship`.

**Cost.** Two more reads. An order that is committed between the second and the start is not seen.

**Test.** cmd/fleetwave/testdata/slow-ship.txtar

## What has no fix

A build has been registered, and no store has it yet. Somebody runs `rollback`. In one history they mean that upload. In the other the live release is bad, and the upload is a colleague's, or was killed long ago.
The requests are the same. The order acts on what `status` shows, since a refusal would let any dead upload hold up a rollback. `knownbugs/run CN102` shows it.

## Tried and undone: refusing the uploader's own rollback

A plain `rollback` was refused if its giver had begun an upload in the last 15 minutes. A tester (a model) found that an interrupted upload then blocked rollbacks (CO175).
The last run of the old scripts found worse: it brought OR3 back. A rollback was refused for a `ship` of the fix that began 0.3 s after it. A second operator's rollback then barred the fix, and hosts stayed on the bad build.
