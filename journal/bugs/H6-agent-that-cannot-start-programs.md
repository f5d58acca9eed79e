# H6. An agent that could not start programs passed its bake, and its rollback did not mend the hosts

Partly fixed. A withdrawn agent's supervisor stays while nothing fails under it, against B16 and D19 of [the promises](../../check/PROMISED.md): `knownbugs/run H6`.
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
