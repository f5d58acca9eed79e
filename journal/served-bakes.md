# A served bake outlasts a reboot

## The problem

A success needed each host to prove that it had been healthy for the whole of the last bake. So a reboot cost the count its downtime and a
bake. With 5 of 1,200 hosts always down (0.42%), nothing shipped for 25 minutes. On 600 real processes a sound build was rolled back at its deadline.

## What a host remembers

| Option | Verdict |
|---|---|
| The leader remembers who has baked, from the relays' reports | A relay could forge it, and a new leader would not know. |
| The leader keeps the proofs of earlier challenges | It misses every host that went down before the first challenge, as those of early waves do. |
| The host adds up its healthy time | That would gain about 25 s a rollout. But a build that halts its host after 30 s would pass a bake of 40. |
| The host saves that it has served one unbroken bake | Chosen. It costs one more write and one question to the supervisor in each rollout. |

The goal now has the bake's length, so that the host knows when to save. Any failure of a program that ran voids the bake, and so does a second
loss of the host. An early wave still starts its bake again if more than one host in twenty goes down, since the build may be why.

**A disk can go back in time.** A host could bake, crash, and return with a disk from in between. So a proof that rests on a saved bake has a
MAC of its own kind, and the leader refuses that kind from a host that it knows to have failed. Agents of 0.1.1 never send it, and their
proofs are unchanged. At first that knowledge was only in the leader's memory. The check from outside killed the leader too, and got a wrong success.
Failures that come after the first bake are now logged, at most once a second.

**Hosts that leave.** A host that had left the fleet stayed in the running rollout, so that a stolen key could not turn a failure into a success.
But a thief of that key can prove health anyway. The real danger is an autoscaler that shuts down what the build has broken. So a leaver is
uncounted unless the build has failed there, or hosts with the build leave more than twice as fast as the others. Without that second rule, a wave would replace
its leavers one by one until the fleet was gone.

## Figures

`fleetwave-lab sim scenarios/hosts/NAME.yaml --pieces 16`, one run each. The day has only six rollouts, so differences of 30 s are weak evidence.

| Day | Median, s | Slowest 1%, s | Over no fault |
|---|--:|--:|--:|
| `sim-base-1200` | 217 | 258 | |
| `sim-quick-reboots-04-ignore`, in 0.1.1 | 1,219 | 1,577 | 6.1 |
| `sim-quick-reboots-04`, with saved bakes alone | 375 | 481 | 1.87 |
| The train also foresees late bakes, from the hosts that are healthy now | 387 | 510 | 1.98 |
| It foresees them from the most that have been healthy at once | 369 | 451 | 1.75 |
| The leader also asks only the late hosts, at a commit with many other changes | 370 | 466 | 1.81 |
| `sim-quick-reboots-04-ignore`, where [late comers](lost-hosts.md#hosts-that-come-back) count from the next rollout | 219 | 261 | 1.01 |

**The target of 1.6 is missed without `ignore_silent`, and is about the floor there.** A host that goes down just before its bake ends needs its downtime and a
whole bake more. With five down and six to spare, the last wave lasts 40 + 60 + 40 - 12 = 128 s in place of 41, and so a rollout 168 s. The runs had 168 to 181 s.
A commit that just misses a train takes 80 + 2 x 168 = 416 s, which is 1.61.

The first forecast was a wrong guess. A success comes at a moment when five hosts are down and not six, so it came sooner than foreseen, and the train left with nothing prefetched.

The same runs showed the leader challenging all hosts four times a second, for the 85 s in which it waited for a few. It now asks only those few, and all
once more when they are done. The gain of that alone was not measured.

## A wave that died unnoticed

The check from outside halted both hosts of a first wave 3 s into a bake of 8 s. Their last reports were good for 6 s, so the next wave opened, and all
eight hosts went down. Version 0.1.1 did the same. To wait for reports to expire would add 6 s to every wave. A challenge to the wave's hosts adds one round trip,
and `sim-base-1200` takes the same 258 s with it as the day of 300 hosts took without.

## Four wrong successes that a review found

The last three are tests in `internal/control/rollout/victims_test.go`. The figures above were not measured again.

| The build | Why it succeeded | Now | The price |
|---|---|---|---|
| Takes its whole first wave down during the last bake | All 12 of 60 came back with saved bakes. | [A retest](#a-wave-that-reboots-after-its-bake). | An accident that looks the same makes its rollout up to 2.25 times as long. |
| Never gets ready on a third of the last wave, and those hosts are shut down | No start had timed out, so none had failed: 40 of 40. | A leaver that started it and was never healthy still counts. | A chance departure during a start may need an order. |
| Takes one rack down 3 s after its start | The rack's host of the first wave started late, and was its own witness. | A witness was healthy halfway through its wave's bake. | A leader that is elected after that has no such witness. |
| Takes down a host under `ignore_slow`, as the leader changes | The new leader took only counted hosts for exposed, and ignored this one as silent. | Slow hosts are exposed too. | None known. |

The first stayed open for a while, as X187. A cap on saved bakes, in `attest`, was dropped without being run, because it would stop a small fleet whose hosts reboot in turn:

    rebooted := roaring.AndNot(roaring.And(a.provenByEarlierBake, p.healthy), roaring.Or(failed, a.proven))
    baked := roaring.Or(a.proven, state.FirstHosts(rebooted, max(1, count(p.assigned)/flakyOneIn)))

## A wave that reboots after its bake

A saved bake assumes that the reboot was the host's own. `rollout/retest_test.go` has seven histories in which it was the build's, and all seven succeeded.
Now each ends in a verdict. Only the chosen rule was built. The others were worked through on paper, and the histories that broke them became those tests.

| Option | Why not |
|---|---|
| Refuse the saved bakes of a wave that has mostly gone down | The fault takes longer than a bake, so the hosts just serve another. If the last wave starts slowly they have done so before anybody asks. |
| Compare a wave's reboots with those of the later waves | With a reboot of 60 s and a bake of 40, the last wave goes down before the first is back. The build is then its own control. |
| Wait until the later waves have run it for as long | There may be none. And one loss on each host is still no failure. |
| The leader finds the control's reboots in the reports | A dead relay looks like one, a quick one is missed, and a new leader knows of none. |
| Hosts say whether they went down before or after their bake. Too many of the latter must run the build for as long again. | Chosen. |

That *retest* decides nothing by itself. It gives the fault time to strike again, and the rule for a second loss does the rest. The log has its hosts and its end, so a new leader neither skips it nor starts it afresh.

**Too many** is more than one host in twenty of a wave, and more than one unless the wave has only one, plus twice the control's rate. The control is every host until it has served its bake, those on the old build included.
Without those, six hosts that reboot in turn would often be retested: a first wave finishes its bake just when it is the others' turn, and its own turns come next.
The rate is taken by region, since an early wave has as many hosts of a small region as of a large one.

**What cannot be known.** A fault that takes longer than the whole rollout is not seen, as with a crash. A build that reboots hosts at random, as often before their bake as after, in a service with one wave,
looks like hosts that reboot in turn. Only second losses stop it. A stolen relay cannot hide a reboot from the last bake, since the proof shows it. It can invent a control, and so spare a build its retest; every host has then still proved a whole bake.

**On real processes,** with eight hosts and bakes of 8 s, a build that reboots each host after 12 s succeeded before the retest, and is now barred. `reboots-in-turn` passes, and `sim-quick-reboots-04` takes the same 466 s.

**`reboots-in-turn-on-six` fails, in the same way with and without the retest.** Each host loses power every 42 s, and a rollout of two waves needs longer. So two hosts go down twice, and bar a sound build, which is [X5](bugs/X5-one-host-went-down-twice.md).

## Second losses that are the hosts' own

The retest made X5 wider: `reboots-in-turn` once barred a sound build on twelve hosts. Four more real runs passed, so we tried the phases of the turns in the leader's rig. Of eleven, one failed: no host went down
before the first wave had baked, so there was no control. Each pair of reboots then lengthened the retest, until the first hosts had their second turns. On six hosts two phases of four failed, with no retest.

| Option | Verdict |
|---|---|
| End a retest once later reboots on the old build explain it | Our first guess. In the phase that fails, no host is left on the old build. |
| Count the reboots from just before the rollout as its control | A power cut, or the last rollout's bad build, would spare the next its retest. That trades a wrong bar for a wrong success. |
| Let such hosts bake again, and the rollout succeed | A build that reboots a third of its hosts would succeed after any power cut. |
| Roll back, and bar nothing | Chosen. The train tries again by itself. |

So a verdict that rests on second losses becomes a stall in two cases:

- **At least two hosts have gone down on the old build, at half the candidate's rate of failures or more.** The agents say nothing new for this. A host that has gone down during the rollout, and counts no failure of the candidate, was on the old build.
  A new leader misses those that have since gone down again, and may then bar the build as before.
- **A retested host ran for over twice as long before its second loss as before its first.** In the failing phase that was 84 s against 15 and 22. A build that reboots hosts at random can look like that, so this excuses no two rollouts in a row.

The seven bad builds of `retest_test.go` are still barred. **`reboots-in-turn-on-six` can still fail,** and so can one phase of `reboots-in-turn`, since they demand a success and get a rollback.
