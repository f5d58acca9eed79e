# When a host blames a build, gives up, and comes back

Package `reconcile` decides what one host does about one service. This entry has its first rules for a program that
fails. Two have changed since: [blame](blame.md) has when a build is blamed, and
[answers-and-permits](answers-and-permits.md) has when a host counts as cut off.

**The problem.** One report of failure from a host could roll a build back and bar it. And P4 forbids flipping between a
build and its fallback, while P6 wants every host brought to the goal unprompted. These rules were reasoned, not
measured. `internal/host/reconcile/testdata` shows each as a transcript. 

**Verify before blaming.** After a failure the host reads the build back from disk, and only sound bytes count against
it. Reporting at once would be faster by one verification. But flipped bits on one canary would then bar a good build,
and the restart needs the verification anyway. A program that changes its own files and then crashes is never blamed;
its rollout ends at the deadline.

**Three quick tries.** Fewer when a try is not quick: one if it used up `start_timeout`, and two if the second fails
before it is ready while clients wait. A candidate that has left clients unserved gets twice its last start-up time,
plus 3 s, to come back. Running the fallback in between tries would serve clients sooner, but is the flipping that P4
forbids.

**Forgiveness.** Five minutes of sound serving wipe out the failures before. My first version forgave at the next
failure, by how long that program had run. Rereading it showed a hole: a crash at start, a good week, a
reboot and another crash at start added up to giving up.

**The way back.** A candidate that a host gave up on gets no second chance under that rollout. The stable release
does: after a minute, doubling to an hour, it is started beside the fallback. It gets the traffic only after staying
healthy for twice as long as it lived last time, and at least 10 s. A program that inherits its socket, or has no
clients, is active during that probation.

**Cut off.** The exception of P4 applies after 6 s of unanswered asks with nothing healthy running. That outlasts an
election or a move to another relay. The time is counted between asks, so a freeze adds nothing. Any grant ends it,
even one that holds the release back. The price is that a cut-off host's clients wait 6 s; the supervisor holds them for 15.

**Finishing a rollback.** At first a host in a wave went for its candidate and nothing else, since P4 names the
fallback only for a build that cannot be kept alive. `scenarios/host-faults.yaml` showed what that costs. A crashing
build was rolled back, and the next rollout, of one that never gets ready, opened its first wave 2 s later. Its three
hosts killed the good build that they were still starting. `rollback_s` was 20.3, against a limit of 20, with nothing
serving on them for most of it. Trains make this order of events usual. Now a host that has not yet started its
candidate goes back to the stable release first if it serves a build that was taken back; or if nothing healthy serves,
and the stable release is already starting or the candidate is not on disk yet. It needs a permit as ever, and it is no
flip, because the candidate has not run. Having the leader wait for every host instead would let one sleeping host hold
up the fleet. The same scenario then gave a `rollback_s` of 4.8, of which 2.5 is the old build's start-up.

A host that is not in a wave, has nothing running and does not hold the stable release still waits for the download,
although it may hold an older build. On a full disk that lasts until someone makes room, and the host says so.

**The memory on disk.** A new file and a rename need free space, so a host with a full disk could not save a rollback,
and so could not act on it. Instead there are two files with room to spare, overwritten and synced in turn.
`TestAFullDiskHoldsUpARolloutButNotARollback` fills a real file system. On one that copies on write this does not help.

## One type for each question

`Machine` had grown to 38 fields and over 150 methods, and any of them could reach any field. It now has 27, and embeds parts that each answer one question: what runs, which releases there are, what is saved, what is verified,
whether a program is in the way, whether a candidate is to blame, what has failed, what is permitted, how requests go, and what can be proved. The largest has 24 methods. A part sees only those that it embeds, so the compiler keeps them
free of cycles. Five calls had reached upwards, and now take an argument. No transcript changed.

Packages were considered. Every part needs the goal, the programs and the time, so about forty names would have had to be exported.

*Crowding* is now an *obstacle*, the proxy's *repertoire* is `UsualRequests`, and a relay's *head start* is `attemptDelay`.
