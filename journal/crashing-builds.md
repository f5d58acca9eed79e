# How long a crashing build keeps its traffic

## The problem

Against Nomad ([peers](peers.md)), a build that crashes 2 s after its start answered 521 requests and was gone after 6.6 s. Nomad, told to give up at the first
failure, let it answer about 150 and took 2.5 s. A host gave a candidate three tries, each with traffic. The third bought nothing: a host accuses a build after two failures,
and the leader's verdict then waits 2 s for permits to run out.

## What was tried

The times are from `check/run bin/fleetwave --only crashing-build crashing-build-fails-fast`, seeds 1 to 3, on a loaded machine: 12 hosts, a first wave of four, 20 requests a second for each.
The other columns are from `explore --with outages --without canaries,stages,untidy-git,settings --first 700000 --seeds 150`, with the number of tries patched.

| The host gives up at the | Answers | Gone after, s | Successes in `explore` | Wrong bars |
|---|--:|--:|--:|--:|
| third crash (0.1.1) | 427, 442, 435 | 6.3, 6.4, 6.2 | 1,220 | 1 |
| second (the default now) | 282, 278, 295 | 4.3, 4.2, 4.1 | 1,216 | 2 |
| first (`run.health.fail_fast`) | 139, 137, 149 | 2.2, 2.1, 2.1 | 1,172 | 0 |

In each run up to three requests failed, as those do that a program has taken when it dies. All three wrong bars were of two hosts that each had two accidents.

## Why the first crash is not the default

It beats Nomad, and it conflicts with "no flipping".

- After one accident the host is on its fallback. Under 200 hosts a success needs it. So either the traffic returns to the candidate, which is a flip, or a sound rollout is
  rolled back. With `fail_fast` it is the latter, and that is the 4% of successes that are missing above. The second half of `crashing-build` is such a history.
- A crash that only a request brings out never shows in the second look, which has no traffic. Such a build is then barred only by a second rollout, and so reaches its hosts twice anyway.

The two histories, an accident and a first crash of many, look the same when the host must choose.

Considered and not built:

- *The leader tells hosts to leave once two have crashed.* That spares a single accident, but not one restart of a database that kills a whole wave, and the second point stands.
- *Two hosts of the wave restart with traffic, as witnesses, and the rest leave at once.* In a wave of 1,200 it halves the harm. But the same restart of a database then ends the rollout.
- *Only a crash in the first ten seconds counts as enough.* It is one more special case, and the second point stands.

## The rule that was chosen: the first crash, if the program is young and ended by itself

All of the above was tried on a branch that was set aside, and neither its default nor `fail_fast` was ever released. The default missed Nomad's 2.5 s, and an option that costs
successes mends nothing. But the two histories are not quite the same. The supervisor knows *how* a program ended. One that another process has killed says nothing about its build.
One that gives an error status, or dies of a signal such as SIGSEGV, within ten seconds of getting ready, has hardly had time to meet an accident.

Each row is `explore --with outages --without canaries,stages,untidy-git,settings --first 9410000 --seeds 800`. The storm kills programs far more often than life does.

| The host gives up at the | Successes | Wrong bars | Seeds that broke a promise |
|---|--:|--:|--:|
| third failure, as in 0.4.0 | 6,396 | 15 | 0 |
| second | 6,370 | 10 | 0 |
| first, of any kind | 6,358 | 6 | **2** |
| first if it is young and ended by itself, else the third (chosen) | 6,418 | 14 | 0 |
| the same, with every kill passed off as the program's own error | 6,382 | 8 | 0 |

- **The counts of wrong bars are mostly noise.** On 200 other seeds the second failure gave 3 and the third 1, from which I first concluded the opposite of this table.
- Giving up at any first failure barred a sound `stop-first` build in two seeds, since that cannot be watched beside its fallback. So the rule applies only where it can be.
- The last row is the worst case for the chosen rule, in which it cannot tell accidents from crashes at all. It loses 0.2% of the successes, which is within the noise too.
- The chosen rule leaves every history without such a crash as it was, which is why it won over adding the second-failure rule to it. No older transcript of `reconcile` changed.

**What it costs.** A sound build that exits by itself in its first ten seconds, as when its database restarts just then, loses that rollout in a service of under 200 hosts. It is not barred, and the train tries again.
A crash that only a request brings out is barred by its second rollout, so it has traffic twice where it had it three times. A build that fails its health check, crashes later, or runs out of memory still gets three tries.

**After a reboot the rule is off,** until a good release has served on that host. A program that starts with its host often exits because what it needs is not up yet, and among fewer than 200 hosts that cost a sound rollout.
