# H6. An agent that could not start programs passed its bake, and its rollback did not mend the hosts

Closed since: [supervisors follow their agents](../supervisors-follow-agents.md). At the time it was partly fixed. A withdrawn agent's supervisor stays while a client keeps a connection through its proxy and nothing fails under it, against B16 and D19 of [the promises](../../test/check/PROMISED.md): `knownbugs/run H6`.
That the rehearsal misses some faults breaks no promise by itself, since a rollout is promised to find only the faults that its checks show.

## How it showed

An agent with a spoilt starter succeeded everywhere. Each host went down at its next reboot, and stayed down after the agent's rollback.

## Cause

Old supervisors start all programs, so no bake uses the new agent's code for that. And an agent adopted any supervisor, whatever its binary.

## Fix

- An agent on trial rehearses before it reports that it serves. A supervisor of its own binary starts a small program as a user of its own, checks it, passes a client to it through the
  `http` front, and stops it. If that fails, a supervisor of the agent before does the same. If that one passes and the new one fails again, the new agent exits, and is rolled back as if it had crashed.
- Each supervisor carries the name of the agent that started it. An agent kills one of a withdrawn agent as soon as a program fails under it, or nothing healthy serves or starts there, and nothing drains. Its successor
  adopts the programs (H3). The first version killed them all at the rollback, which broke clients' connections: `TestAnUpgradeUnderARealSystemdWithARebootInTheMiddle` showed that.

A rehearsal is a test and not a proof. It does not try containers, the other fronts or downloads. A fault in the agent's own end of the supervisor's protocol fails both runs, and only causes a warning.
Such an agent can still succeed, but its rollback now mends the hosts.

## Cost

A fraction of a second for each host and upgrade, and up to a minute without orders about the agent if rehearsals hang. One block of user ids. When a supervisor is replaced, the connections inside its proxy break. Until then a withdrawn agent's supervisor goes on serving, as in 0.1.0.
An installed agent of 0.1.0 replaces no supervisors: after a rollback to it, drain or reboot the host.

## Tests

The step `no-programs` of `TestUpgradesOfTheAgent`, `supervisor.TestARehearsalShowsWhetherABinaryCanRunPrograms` and `supervisor.TestASupervisorIsReplacedByItsOriginOnlyWhenAProgramFails`.

## Attacked

Somebody else saw `no-programs` fail without the rehearsal. A spoilt agent was caught when it replaced 0.1.0, and a sound one passed without root and with its rehearsals frozen for 19 s. Under client load,
an upgrade from 0.1.0, rollouts, rollbacks and the return to 0.1.0 lost no request. One thing broke, and is mended: an agent that had just started killed a withdrawn supervisor before it had
that one's sockets, so clients were refused (`TestASupervisorIsNotReplacedUntilItsSocketIsKept`). A candidate whose supervisor is replaced in its bake is restarted and shows one failure, but it succeeded.
Another reader broke the sparing: under stop-first nothing serves in a sound rollout, so the supervisor was killed just then, and its successor keeps no program that drains or starts. It is now spared
meanwhile (`TestASupervisorIsNotReplacedWhileAProgramDrainsOrStarts`), so a long drain delays its replacement. The two changed tests were read: the first now demands the sparing too,
and the second reaches the same state without freezing the supervisor. By reading, a withdrawn supervisor whose only fault is in its proxy, so that no program fails, stays until the host is drained or rebooted.
A further reader broke that sparing: a supervisor whose fault is that a start or a drain never ends was spared for good, with nothing serving. It is now spared only until that is two minutes overdue
(`TestASupervisorIsNotSparedForAStartOrADrainThatNeverEnds`, which plays such a supervisor's states).
One more found that a supervisor which never switches to a ready program was still spared for good. That too now lasts for two minutes (`TestASupervisorIsNotSparedForASwitchThatNeverComes`).
The next reader saw that test fail without the mend, and reran the reproduction. Nothing broke.

## Handing over

A supervisor under which nothing fails is now asked to hand over (`supervisor/handover.go`): one to two minutes after the agent has heard of the rollback, and then at intervals that double, up to an hour.

- It does so only while one sound program serves, and there is no other.
- It leaves new clients in the backlog, and makes each answer in HTTP/1 the last on its connection. It closes no connection under a client.
- If the kernel shows that it has no connection within a second, it starts a supervisor of the agent's binary, and exits. Otherwise it goes on as before.
- The successor inherits the sockets and the locks from it, and not from the agent, whose death therefore refuses no client. It adopts the program as after a kill.

On real processes, four clients with kept-alive connections sent 19,395 requests through a rollback of the agent, the hand-over 111 s later, and a rollout. None failed. Before, the supervisor was still there after 260 s.

**Cost.** Each attempt delays new clients by up to a second, and has busy clients of the `http` front connect again. A hand-over is an adoption: the host is not healthy until the next check, the counts of requests start again,
and a candidate that is serving just then is restarted, with an excused failure. `SupervisorOrder` gains `hand_over`, which an older supervisor takes for a ping.

**What is left.** A connection that is idle, or is in HTTP/2, or lasts long behind the `tcp` front, keeps the supervisor. A load balancer's pool usually has such a one. To close it could fail a request, against P3.
Leaving the old supervisor to drain beside its successor was not built: it would have to follow every later switch, or else pass requests to a program that has been rolled back. The hand-over also takes the withdrawn
supervisor's own code, so a fault there keeps it too.

**Tests.** Those in `supervisor/handover_test.go`. The reproduction used to play the states of a supervisor with a healthy program. It now has a real one, with one idle client.

## An attack on the hand-over

Somebody else saw its tests fail without it, and then broke it in three ways. Each is mended, and has a test that fails without the mend.

- **A healthy program hung.** A successor finds the program's output through `/proc`. If the agent may not trace the program, as when that has file capabilities and the agent is not root, nobody read the pipe any more,
  and the program stopped after 64 kB. A supervisor now first tries what its successor will need, and otherwise stays (`TestASupervisorStaysIfItsSuccessorCouldNotReadTheProgramsOutput`). That includes `pidfd_open`, which
  Linux before 5.3 lacks; no such kernel was tried. The same hang followed a supervisor's death, so such a program is now replaced as it serves, with the host's excuse (`TestAnAdoptedProgramWhoseOutputCannotBeReadIsToBeReplaced`).
  A stop-first one is replaced only once it fails its checks.
- **Behind the `inherit` front a client was reset**, twice in about 700 hand-overs under load. The successor's group sent clients to the front's own socket until it knew the program's, and then moved them by shutting that down.
  It now knows the program's socket before it replaces the former group. None of 714,000 requests failed in 2,400 further hand-overs (`TestAProgramThatInheritsGetsItsClientsAllThroughItsAdoption`).
- **One idle connection stalled every other client for a second**, at each attempt, and so every hour for good. New clients now wait only once those of the attempt's first moment have left. Beside an idle
  connection, the slowest request took 12 ms and not 1,003 (`TestNewClientsDoNotWaitForAClientThatStays`). Busy clients of the `http` front still connect anew for each request during that first second.

These did no harm: ten hand-overs of a container with a health command, 50 behind each front under load, an agent whose connection ends before, during or after one, a successor that dies at its start, and the order sent to a supervisor
of a12d05ce. One of 0.1.0 has no origin, and is never asked. By reading, a hand-over during a bake only starts that again.

The changed reproduction is as strict for what is left. It has a real supervisor, and fails because that stays. The old one's case, with no client, is now among the ordinary tests.

Another read these mends. The adoption prepared the fronts' groups in any order, which showed [X-spelling](X-spelling-two-fronts-on-one-address.md). Nothing else broke.
The four tests passed 20 times with the race detector on one busy core. Without root three pass, and that of the `inherit` front is skipped. It would fail if its two requests took the ten seconds after which an agent kills a silent supervisor.
