# Upgrading the agent by a rollout

**The problem.** Fleetwave could put a program on 120,000 hosts, but its own agent had to get there by some other tool. And a bad agent
is worse than a bad program, because the agent is what rolls back. [upgrades](upgrades.md) is about formats, and this entry about the way there and back.

## A service like any other

The agent is the service `fleetwave-agent`. The replicated state, the leader's rollout decisions and package `reconcile` have no line about
it. What is new is a second implementation of the supervisor's orders (`agent/upgrade.go`), a launcher, and one check of the caller's role.

Three things that looked as if they needed new mechanisms did not.

- **Proving that the new agent works.** It starts by telling `reconcile` that it is *ready*, and that its predecessor still serves. So
  `reconcile` asks for a permit to switch to it, which takes a relay, a leader with a majority and a signature that checks. If the rollout
  has ended meanwhile, it is told to stop instead. Showing nothing as serving would have been more truthful, but a host with nothing healthy
  starts its last good build without a permit, and that would have passed for a proof.
- **What the first upgrade goes back to.** A service's first rollout has no fallback, so a host that gives up tries again every 15 s for ever, and
  `rollback` is refused. Special cases for that would have been needed in the state, in the verdicts and on the host. Instead the first `upgrade` begins by
  rolling out a build of one text file, which means "the installed agent". It restarts nothing, and costs a line in `history`.
- **Not flipping.** A program gets three quick tries. For an agent that hangs, that is three times 15 s of a host that takes no orders. Any failure
  on trial is reported as "never ready", after which `reconcile` gives up at once.

## The launcher

| Option | Why, or why not |
|---|---|
| `exec` the new agent, and let systemd restart the installed one after a crash | No second process. But a hang then needs systemd's watchdog, and not every host has systemd. |
| A launcher on every host from the start | Memory on every host, and other processes for every existing test, for a feature that may never be used. |
| **Chosen:** the installed agent becomes the launcher at the first upgrade, by executing itself again | It keeps its process id, so systemd sees nothing. A host whose package is the newest has no launcher after its next restart. |

The launcher writes nothing. The next agent is named through a pipe, and the record on disk is only for the next boot, so a full disk does not
prevent going back. It counts time in ticks, like the [watch on a supervisor](supervisor.md#a-frozen-supervisor), so a frozen host blames nobody.

**When the trial ends.** If it ended at the first permit, a reboot would start a candidate without one, and perhaps after its rollback (P4, P5). So there are
two moments. After its first permit the agent has *proved* itself, and no outage sends it back. When the goal says that its rollout has succeeded it is
*confirmed*, and only then does a reboot start it. A reboot in between starts the old agent, which asks for a permit and begins again.

**An outage before the proof** would get a sound agent barred. So the old agent is the control: it blames the new one only if it hears a
leader itself, within ten seconds of its return.

**The permit.** The hand-over ends the old agent, hashes the binary and starts it, all within a permit of 2 s. The permit for the start is mostly used up by
copying and syncing the binary, so the program is not called ready until that one has ended, and the switch gets a new one.

## Reading a binary's version

I expected Go's build information to have it. With `-trimpath` it leaves out the linker's flags, and the package is stripped of symbols. So the
binary has a mark in its data, followed by a pointer to the version (`cli/binary.go`).

## Versions in reports

They are facts, like "holds this build", so a relay sends one set of hosts for each version and processor, and only when it changes.

## What was measured

`fleetwave-lab upgrade scenarios/upgrade.yaml crash hang no-connection sound rollback`: 144 hosts in 9 regions on 100 Mbit/s links, waves of 5, 25 and 100%,
bakes of 20 s, and a binary of 57 MB. The 32 cores had other work too. Of 290,571 requests none failed, and no program changed its process id.

| The agent | Hosts that started it, once each | The ending | Until every host was on the right version |
|---|--:|---|--:|
| crashes at once | 8 | rolled back in wave 1 | 12.6 s |
| hangs after 10 s | 8 | rolled back in wave 1 | 34.7 s |
| cannot connect | 8 | rolled back in wave 1 | 43.2 s |
| is sound | 144 | succeeded on 144 | 75.4 s, of which 60 are bakes |
| is rolled back by an admin | | | 4.3 s |

These agents differ from the installed one in a few lines, so little had to be sent. A launcher has 6 MB of memory of its own, and maps 27 MB of the installed binary. The
lab adds both to the agent's figure, which peaked at 87 MB.

A second run (`power-cut rollback`, with `--fleetwave` and `--to`) went to a binary from 35 commits later, which had changed the cache and the encoder. One host lost power during its
trial, came back on the old agent and began again. It succeeded on 144 hosts in 81.5 s, and the rollback to the older code took 4.3 s. Of 154,383 requests, only 25 to that host failed.
On six hosts, controllers that were frozen for 40 s in the first bake sent no agent back.
