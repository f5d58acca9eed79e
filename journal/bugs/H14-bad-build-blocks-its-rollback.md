# H14. A bad build that used up its host blocked its own rollback

Fixed: [a healthy program is not stopped on a guess](../keeping-a-healthy-program.md). This page describes the rule that came before.

## How it showed

A build leaked threads and then failed its check. The good build could not start beside it, so it was never stopped, and answered 500 for good.
The ending called that an incident, and did not bar the build.

## Cause

Only under stop-first was a serving program stopped before its successor was ready.

## Fix

Once a start beside it has failed, a program that is unhealthy or rolled back is replaced as under stop-first (`reconcile/crowding.go`).

| The old program | Is stopped |
|---|---|
| unhealthy, and not of a good release | at once. The failed start is not counted, so the fallback is judged alone, and the build is barred. |
| unhealthy, of a good release | after 20 s, or after 5 minutes if new programs run and only fail their checks |
| healthy, and rolled back | after between a half and five sixths of `rollback_deadline`, by the host's number, unless the service has an incident |

A host cannot tell a leak from an outage except by trying. The last column weighs that: the likelier an outage, and the more the old program is
still worth, the longer it stays. An incident is the leader's word that sound programs fail too.

The build that hosts go back to may no longer start at all, as after a migration of its database. So a host that has stopped a healthy program in vain reports
`KIND_FAILS_ALONE`. Two such hosts begin an incident, if they outnumber those that it has helped. One does if only one other host is healthy. A release stays on a host's list of good ones for as long as
it serves there, so that one which later releases have merely passed by is not taken for rolled back. Nor is one that is older than the goal's fallback, unless the
host saw it taken away or the goal lists it as withdrawn, since it may have succeeded while the host was out of touch.

## What is left

Every such stop breaks P3, even if the successor then starts, since neither program runs in between and the service has not asked for `stop-first`. Where the two cannot run together, P3 and P5 cannot both be kept.

A healthy program has been rolled back, and the stable build exits beside it. In one history the program holds a lock, and P5 requires that it be stopped. In the other it has
migrated the database, and P3 requires that it be kept. The host sees the same in both until it has stopped the program, and then P4 and P5 forbid starting that again. So some host
must try, and so do those whose turns come less than one failed start after it. A service of one host has no other, which is X3.

A host that missed a rollback and the two successes after it keeps a healthy program, even if that is what keeps the stable build from starting.

## Cost

By reasoning. The requests that an unhealthy program still answered are lost. In an outage of starts that is not known as an incident, a
host with a healthy rolled-back program serves nothing from its turn until the outage ends. That is two hosts, or a sixteenth of a large service for every 12 s that a start
takes to fail. It is all of them if relays of version 0.1.0 drop the new fact. A host on an unhealthy candidate shows an outage one start
and one drain later. Goals have two new fields, `rollback_deadline_ms` and `incident`, so the beginning and the end of an incident each make a new goal.

## Tests

`reconcile/testdata/crowding.txt` and `rollout.TestHostsThatStoppedAHealthyProgramInVainShowAnIncident`.

`explore` called every stop of a serving program a violation of P3, except under stop-first. It now also allows one that is unhealthy or rolled back,
if it has itself seen a start fail beside that program.

## Attacked

A rollback to a build that could no longer start took down all 6 of 6 healthy hosts, on real processes. Now 2 go down, and an incident keeps the rest. A host also stopped a healthy
program that had never been rolled back, once two later releases had succeeded without it, and a bad candidate's crash cut an unhealthy one's five minutes short. These are mended.
`explore`'s excuse was read, and would have passed a stop at any time. It now asks for the 20 s, a real rollback, no incident, and a program at least half a deadline old.
A second attack took down both hosts of two, on real processes, and had a host stop a program whose success it had missed. Both are mended (`missed-goals.txt`,
`rollout.TestOneHostThatStoppedInVainSavesTheLastHealthyProgram`). Neighbouring hosts' turns are now further apart, so two waits in `crowding.txt` are 75 s longer. The changes to that
transcript and to the excuse were read. The excuse counts its half deadline from the program's start, so only the transcript holds a host to the exact time.
Somebody else then read the changes to `crowding.txt`, `unwritable-disk.txt` and the transcripts' world. They are as strict as before, except that the end of `fails_alone` was checked 75 s later. That is put back.
Another reader saw `missed-goals.txt` fail without its mend, and reran the reproduction. Two hosts whose numbers differed by a multiple of 16 shared a turn, even if they were a service's only hosts, so both stopped their programs.
Now, if all healthy hosts share one, each grant names the lowest in a new field, `out_of_turn`, and that host takes its neighbour's turn (`last-healthy.txt`,
`rollout.TestPermitsGiveOneHostAnotherTurnIfAllHealthyHostsShareOne`). On real processes it took a relay that was slowed by up to 0.4 s, since otherwise the leader
heard of the first stop within milliseconds. Both hosts then went down in one run of two, and in neither of two with the mend.
A further reader saw both tests fail without that mend, reran the reproduction, and by reading found no fault with three hosts. A relay of version 0.1.0 passes the signed grant on whole. An agent of that version stops no healthy program.

## On a canary

In [seed 10603 of `chaos`](../fault-tests-after-the-fixes.md), a canary stopped a healthy program in an outage that failed every start. A canary run has a release of its own, which leaves the goal when the run ends,
and the host took that for a rollback.

It no longer does if the program has the build and the settings of a good release: after a run of the stable build, or once the build that it tried has succeeded. Such a program is kept like that release's own, and P5 asks
nothing of it. If the success is undone, its time begins then. The test is `crowding-on-a-canary.txt`, in which nothing serves without this. The cost is that such a canary stays on its run's release
for as long as no start succeeds beside it. Which build the canary had in that seed is not known, so this may not cover it.

For any other build nothing has changed. Two ways were considered, and neither was built:

- **Keep a program while the goal has its build fetched.** A build whose rollout has been rolled back without a bar can be the next to ship at once, so the host may see no change. It would then keep that build past P5's deadline.
- **Start it again after stopping it in vain.** That needs a goal which assigns it (P4), and clients would still have been turned away in between.

**Attacked.** Somebody else saw `crowding-on-a-canary.txt` fail without this, and tried to make a canary keep a withdrawn build: one that was barred after its run, and one that had succeeded, had become the fallback, and
was then withdrawn. Both were stopped within the deadline. By reading, a copy is kept only while the release that it copies would be, and other settings of the same build do not count.
