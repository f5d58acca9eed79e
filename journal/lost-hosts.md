# Lost racks, lost regions and hosts that leave

[A later design](count.md) has replaced the exceptions for racks and leavers that this entry describes.

## The problem

Under `ignore_silent`, a host that fell silent after its wave had opened stayed in the count, since the build might have killed it. So a rack that died in a last wave
held that rollout until it returned or the deadline came. In `rough-hour` that was 25 minutes, and a lost region cost the slowest commits 3,005 s in place of 258.
`hosts exclude` took one host for each order, or 56 minutes for a region of 13,300. And a host that left the fleet in good order blocked a small fleet's rollout until somebody excluded it.

An earlier attempt, in 0a591e6a, was set aside. This entry keeps what it found.

## An outage, or a build that takes hosts down

A silent host is a *victim*, and stays in the count, if the build may have run there. The first question is which hosts those are.

| The build may have run on a host that | Verdict |
|---|---|
| Fell silent after the first wave opened, and is assigned the build now | The rule of 0.4.0. A host that died outside the first wave became a victim when the last one opened. |
| Reported while it was assigned the build | Tried first. A last report is good for 6 s, so a rack that died just before its wave was a victim, and so was one that was still fetching 10 GB. |
| Has reported that it started the build | A wrong guess, caught by reading the agent. That report follows the start, so a build that halts its machine at once never sends it. |
| Has asked for a permit | Chosen. No host starts a release without one, and the leader sees the request before any permit exists. Relays now list the hosts in each batch. A batch from an older relay counts as every host's. |

The second question is when a victim's silence is an outage after all.

| A victim is in an outage if its whole rack or region is silent, and | Verdict |
|---|---|
| Something there that the build cannot have harmed was lost too: a relay, or a host of another wave | The rule of 0a591e6a. A small rack often has no such witness in a last wave. In that version the rack of `rough-hour` still held its rollout. |
| It had served a whole bake | That leaves out the last wave's bake, which is half of the time on a busy branch. |
| It had been healthy, had never failed, and went at the same moment as the rest | Chosen. |

"The same moment" is half a bake, but 3 to 12 s, so the hosts of two waves never pass for one loss. A place that had already lost a host to the build is no outage, and nor is one host alone.
The place must have been dark for `after`, because a relay that dies darkens a region for a moment, and would otherwise have cleared a true victim there.
Live canaries do not keep a rack from being dark: in `rough-hour` they run on while their rack is in repair.

**What cannot be known.** A build that takes down one whole rack at once, after it was healthy there, looks like a power cut. Seed 7052 of `explore --with lost-hosts` made one, in a region of two hosts. The ending names the rack.

**A new leader** has seen none of this. It takes the hosts of a wave that has begun to bake to have been healthy, unless the log says otherwise. So the leader logs the hosts on which the build has failed, and the victims that no outage explains, at most once a second.
A rollout without trouble adds nothing to the log.

## A rack that is lost while its hosts start

Those hosts must stay in the count, or a build that kills hosts as they switch would succeed. With starts of 25 s that is a fifth of all moments, and the rollout could then only wait for its deadline.
So a rollout of the train now makes way once `after` is over. It is rolled back, nothing is barred, and the next rollout does not count those hosts. That is what the deadline did, up to 45 minutes later.

Doing that sooner would also let a bad build do its harm sooner, so there are three limits. Most hosts must have survived the build. Two rollouts in a row make way only for plain outages.
And the same build is tried again only if the loss had a witness, or was of one host in the last wave.

An ordinary stall would have sent the train to bisect older commits, which costs a rollout for each step. So this ending is marked, and is no evidence against any commit.

## Hosts that come back

An ignored host used to count again at once, and then needed a download and a whole bake. So a region whose hosts return over twenty minutes held one rollout for all that time.
A host that returns in the last wave now counts from the next rollout, or at once if the build fails or kills it there. This is what takes [a day of reboots](served-bakes.md) under the rule from 1.75 times a normal day to 1.0.

## Hosts that leave

A host that had left the fleet stayed in the running rollout, so that a stolen key could not turn a failure into a success. But a thief of that key can prove health anyway.
The real danger is an autoscaler that shuts down what the build has broken. So a leaver leaves the count unless the build has failed there, it was still starting, or hosts with the build leave more than twice as fast as the others.
Without the last rule, a wave would replace its leavers one by one until the fleet was gone.

## One order

`exclude` and `include` take a selector, which is resolved when the order is carried out. To keep the selector would also exclude a machine that enrols later.

| An exclusion ends | Verdict |
|---|---|
| When the whole place is back | One dead machine would keep a region out for ever. |
| For each host, once it reports and has its builds | It needs no memory. But as the default it would end at once for a slow host, a copied one, or one that is excluded ahead of maintenance. |
| For each host, once it has been away, and is healthy and has its builds again | Chosen. It costs a second mark in the host's record. A silence of under 5 s is not being away, since hosts move between relays. |

A first version looked four times a second for excluded hosts that were silent. It missed a frozen host that was woken straight after the order, in 13 of 20 runs of the dashboard's test. The look before the order now counts too.
A host whose identity several machines use seems to go and return all the time, so it is never back.

An order with a selector must be confirmed if most of a service would then be out. One that names a single host need not be, so scripts for 0.4.0 work on.

## Figures

All are from the simulator, in virtual time, with `--pieces 16`. `after` is 60 s. The last column also waits for 99.5% of all hosts to serve the build or a later one, and then for a bake.
It is finite only because the lab undoes its faults when the last commit has shipped.

| One run of | Median, s | Slowest 1%, s | Over no fault, beyond `after` | With all hosts counted, s |
|---|--:|--:|--:|--:|
| `servers/sim-base` | 215 | 255 | | |
| `hosts/sim-rack-lost` | 220 | 301 | 0.95 | 785 and 1,354 |
| `hosts/sim-region-lost` | 239 | 348 | 1.13 | 809 and 1,377 |
| The same at 6f79f99f | 2,463 | 3,005 | 11.4 | |

To find the worst moment, those days were played with 90 commits, a program of 2 MB and starts of 25 s, and the loss was moved through a whole rollout in 13 steps of 11 s. With no fault they take 278 s at the median, and 359 s at the slowest.

| The rack or the region is lost | Moments of 13 | Median, s | Slowest, s | Slowest over no fault, beyond `after` |
|---|--:|--:|--:|--:|
| While the last wave starts, so that the rollout makes way | 3 | 316 to 323 | 503 to 525 | 1.29 |
| At any other time, a rack | 10 | 278 to 317 | 359 to 400 | 0.95 |
| At any other time, a region | 10 | 282 to 320 | 364 to 434 | 1.04 |

The target is 1.3, and the worst moment is at its edge: a loss in the last seconds of the starts was not sampled. Going by permits changed none of these figures, since the simulator's killed hosts vanish at once.
The scenarios for real processes have not been timed beside 0.4.0 on an idle machine. One run of `hosts/rack-lost` on busy cores kept every promise.
