# An upgrade has an end

## The problem

Nothing ever said that an old version was gone, so each fix had to live beside every earlier release. Ten bugs came from that.
Four lost data: an installed agent of 0.3.0 that returned after `--data` was emptied (OP20), a home that was still inside `--data` (OP76),
and a purge of the package that deleted data which 0.1.0 had put among its builds (K7, M21). The others were holes and wrong answers of old programs
(X45, K38, K39, K40, HO84, BY5, SE43). Besides, an upgrade succeeded minutes before its supervisors were replaced (K45, M42).

## Telling versions apart

[The last attempt](least-version.md) recognised 0.1.0 by five different signs, because no caller says what it is.

| Option | Why not, or why |
|---|---|
| Compare the version strings in reports | Only agents send one, and a build from a checkout called itself `(devel)`. |
| A new number in each protocol's name | Old and new nodes could not talk during the upgrade. |
| A field in each protocol's first message | There are eight protocols and the API, and a host's spare connections have no first message. |
| **An extra protocol name in the TLS handshake, which no server chooses** | One place covers every connection, and old servers ignore it. |

The member list, which every node keeps, has the least series that is served. So relays and stores refuse old callers without a leader, and a restore gets the value back.
The API is public, and curl states no series. An old command is known by having none *and* the user agent of connect-go. A team's own connect-go client looks
the same, and must add a header. That is the one guess left, and it errs towards a refusal with a message.

A build from a checkout now calls itself `0.5.0-dev`, with its commit's date. As `(devel)` it sorted before every release, so a rolled-out agent of 0.4.0 would have won over it.

## What does not wait for the order

The first plan left every old hole open until `upgrade --finish`. But agents since 0.4.0 already mark each report and ask, so relays can refuse permits to all earlier ones at once.
That closes OP20 with no order, and replaced 40 lines that guessed whether such an agent could upgrade itself. It can still get the permit for that.

OP76 cannot be prevented, since a running program's files cannot move between disks. The order is refused while a host has such files, and names the host. Until then the risk remains.

## The purge

The script had 184 lines of patterns for what Fleetwave makes, and agents kept records of what it must spare. No name tells a build's file from a program's.
It now deletes the settings, and lists the folders that it has left. The cost is that keys stay on the disk until the operator deletes them.

## Supervisors

[The earlier design](supervisors-follow-agents.md) rejected a hand-over during the trial, since a rollback then closes connections twice. That is the lesser harm.
An agent on trial now has its supervisors replaced at once, and reports itself as unchecked until each service has passed a check under the new one. Its bake starts then.

| If a service does not pass under its new supervisor | |
|---|---|
| Wait for the rollout's deadline | A faulty supervisor would stay on the first wave for half an hour. |
| Fail the agent whenever a service fails during the trial | A service's own bad build would bar a sound agent. |
| **Fail it only if the very program that passed under the old supervisor never passes under the new one** | A coincidence has about one check's interval to happen in. |

A supervisor with nothing healthy under it is not waited for, or one broken service would stop every upgrade.

In `fleetwave-lab upgrade`, with six hosts, the new step `no-checks` rolls out a supervisor that fails every check. It was rolled back in the first wave, and every host was back after 11 s.
No request failed, but the two misjudged programs were restarted. The check `hand-over` took 61 s, where it had been allowed nine minutes. Each figure is from one run.

Reading the code showed that a hand-over counted against a service's candidate as a kill does, and restarted it. With hand-overs inside every upgrade that would have been common, so a program now records which it was.

**What it costs.** A client that never leaves holds each wave for one `drain`, so a very long `drain` can make the upgrade miss its deadline. A proxy that passes checks and mishandles some requests is still not caught.

## What was deleted, and what was kept

The recognition of 0.1.0, the urgent replacement of supervisors of 0.3.0, the trust that an upgraded agent inherited (K40), the minute in which a rollout could be ordered before its upload (BY5),
and the overlay from which `fleetwave-migrate` was built. What reads stored data stays. So do three small refusals and allowances without which an old store or launcher would be unsafe.
