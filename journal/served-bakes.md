# A served bake outlasts a reboot

## The problem

A success needed each host to prove that it had been healthy for the whole of the last bake. So a reboot cost the count its downtime and a
bake. With 5 of 1,200 hosts always down (0.42%), nothing shipped for 25 minutes, and the slowest commits took 1,577 s in place of 258. On 600 real processes a sound build was rolled back at its deadline.

## What a host remembers

| Option | Verdict |
|---|---|
| The leader remembers who has baked, from the relays' reports | A relay could forge it, and a new leader would not know. |
| The leader keeps the proofs of earlier challenges | It misses every host that went down before the first challenge, as those of early waves do. |
| The host adds up its healthy time | That would gain about 25 s a rollout. But a build that halts its host after 30 s would pass a bake of 40. |
| The host saves that it has served one unbroken bake | Chosen. It costs one more write and one question to the supervisor in each rollout. |

The goal now has the bake's length, so that the host knows when to save. Any failure of a program that ran voids the bake, and so does a second loss of the host. An orderly shutdown does not.

**A disk can go back in time.** A host could bake, crash, and return with a disk from in between. So a proof that rests on a saved bake has a MAC of its own kind, and the leader refuses that kind from a host that it knows to have failed.
The log has those hosts, for the next leader. A first version had the challenge say whether it takes such proofs. But every term of a challenge must be under its MAC, and agents of 0.4.0 would then have given no valid proof at all.

## A build that reboots its hosts after their bake

A saved bake assumes that the reboot was the host's own. In 0a591e6a, a build that took its whole first wave down during the last bake succeeded, since all came back with saved bakes.

| Option | Verdict |
|---|---|
| Let only one host in twenty rest on a saved bake | A first wave of 1% would pass under that cap. |
| Compare the reboots before and after the bake, and have a wave with too many run the build for as long again | Built in 0a591e6a, with two more facts from each host and 150 lines. It caught faults that 0.4.0 does not. But it drew rollouts out until hosts had their second turns, barred a sound build on twelve hosts, and needed two more rules for that. |
| The hosts of a wave of which most have rebooted serve another bake | Chosen at first. A build that rebooted just under half of a wave [got through](bugs/U6-saved-bakes-stood-for-half-of-a-wave.md). |
| The same, if more than one host and more than 5% of a wave have rebooted | Chosen. The cap is for each wave, so a small first wave cannot hide under it. |

## Figures

`fleetwave-lab sim scenarios/hosts/NAME.yaml --pieces 16`, in virtual time. The rows with ranges have 220 commits and the seeds 31 to 33, and the others are one run of the file.

| Day | Median, s | Slowest 1%, s | Both over no fault, at worst |
|---|--:|--:|--:|
| `sim-base-1200` | 217 to 220 | 254 to 260 | |
| `sim-reboots-ignored`, at 6f79f99f | 1,219 | 1,577 | 5.6; 6.1 |
| `sim-reboots`, with saved bakes alone | 365 to 375 | 469 to 473 | 1.73; 1.85 |
| `sim-reboots`, when the train also foresees late bakes | 348 to 353 | 449 to 460 | 1.62; 1.80 |
| `sim-reboots-ignored`, where [late comers](lost-hosts.md#hosts-that-come-back) count from the next rollout | 219 | 263 | 1.00; 1.00 |

**The target of 1.6 is met under `ignore_silent`, and missed without it.** It is about the floor there. A host that goes down just before its bake ends needs its downtime and a
whole bake more. With five down and six to spare, the last wave lasts 40 + 60 + 40 - 12 = 128 s in place of 41, and so a rollout 168 s.
A commit that just misses a train takes 80 + 2 x 168 = 416 s, which is 1.61. Only adding up parts of a bake could do better, and that would shorten the bake.

On one short day, the forecast seemed to make the median worse, by 11 s. That day has six rollouts, and three longer ones showed a gain of 4 to 6%.

The leader used to challenge all hosts four times a second while it waited for a few late bakes. It now asks only those few, and all once more when they are done. The gain of that alone was not measured.
