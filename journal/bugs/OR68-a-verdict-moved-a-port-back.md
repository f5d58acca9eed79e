# OR68: a later stage's verdict moved a port back

**Found by** a tester (a model), in "order-fixes".

**How it showed.** The first stage stopped serving at its new address.

**Cause.** Only its data was kept.

**Fix.** So are its user and the addresses for clients. Two things still go back: settings that failed without a new build, since they are the fault, and a fixed `port` of the program itself, which its code or command may name.

**Cost.** None.

**Test.** `state.TestALaterStagesVerdictOnABuildLeavesTheFirstAtItsAddress`

## Why the fixed port stayed so at first

A new build comes with `port: 9001` in place of 9000, and a later stage rejects it. In one history the old code reads `$PORT`, and clients have moved to 9001. In the other it listens on 9000 whatever it is told.
The files and reports are the same, since the old build has never run with the new port. Keeping 9001 would leave the second without a healthy program on any host of the stage. Going back gives a release that is known to run.

One thing does tell them apart: a command that has `$PORT`, and not the number. Such a program now stays on the new port (`state.TestALaterStagesVerdictLeavesAProgramThatIsToldItsPortOnTheNewOne`).
A variable with `$PORT` is not taken as proof, since it may only be an address to advertise.

## The refusal that ended it

Since no report tells the two histories apart, they are now kept from arising. In a service with stages, a fixed port that clients use cannot change together with the build, unless the command has `$PORT`.
`apply --hold` refuses such a file, and `CheckStep` such a release. The way that works is to ship a build that can use either port, and then to change the port by itself.

That costs one more rollout for such a move. The test is `state.TestAFixedPortMovesWithoutABuildInAServiceWithStages`.
