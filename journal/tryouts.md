# Tryouts

To try a pull request, an operator had to ship it and pause in time. That blocked the train, and a late pause sent unmerged code to every host.
`fleetwave try` needs a second running rollout in one service. The word *trial* was taken, so one is called a tryout.

## Where the second rollout lives

| Option | For | Against |
|---|---|---|
| A second engine for waves and verdicts | It touches no rule. | An earlier attempt took 776 lines, and would need every later rule twice. |
| A canary run on borrowed hosts | It compares with the stable release already. | It has no turns, no proofs of health, no deadline and no recall, and its result is evidence about a commit. |
| One list of rollouts, each with its track's name | Searches and the table's guard find them unaided. | About 60 places outside `track` and `rollout` read that list or its last entry, and each would take a tryout for a deployment until it was told otherwise. |
| A second `Track` that owns its hosts | A spike of 164 lines ran two rollouts at once. | It had to learn again all that pins know: leaving the count, waiting for a wave, rollbacks, secrets, restores, and rejoining in turns. |
| **A pin, and a second `Track` on the pin's hosts** | Each half exists. Code that knows nothing of tryouts sees pinned hosts, which is the safe reading. | The hosts switch twice at the end, if the train has moved on. |

The tryout's `Track` has a `ServiceRecord` of its own, with one good release and one rollout. It is built from that record whenever it is needed, so there is no cache to go stale.
After each command its recalls and its provisional endings move to the service's record, where the leader looks for them. Two rules differ: a verdict bars nothing, and a success sends the hosts back.
The leader has a `rollout.Tracker` for each, and their commands wait for permits side by side with those of the train and the canaries. Any rollback goes first.

The index of a tryout's ending stays in its own record. In the service's, a bare majority would have taken the last change for the repeatable ending of the train's last rollout, and shown it.

## Smaller choices

- **The whole time is one bake,** so at most 30 minutes fit in a rollout's deadline. A tryout that succeeded early and then stayed would have had nobody to judge it. Several rollouts in a row could last longer, and are not built.
- **Secrets are all or nothing.** To leave the variables out would look safer than it is: the tryout runs as the same user while the old program drains, and can read that one's environment.
- **The right is a list in the service file,** and no fourth role. Roles are ordered by power, and this right is neither above `deploy` nor below it. A job for pull requests should not be able to ship.
- **The control is whatever most other hosts run.** The release that the tryout's hosts left is gone from the fleet within one rollout.
- **Its webhooks have names of their own,** since receivers count `rollout.succeeded` as a deployment. They are sent once the ending is final.
- **A second mirror, and not the shared one.** Git's objects go by their contents, but the mirror answers "is this commit here?", and its kept trees and submodules are shared by every service of the repository.

## What the checks found

- The first version matched a tryout's track against the service's selector, so it had every host. With `max_unavailable`, the assignment of its waiting hosts then took in the whole fleet. `explore --with tryouts` showed that in 7 of its first 30 seeds.
- **A wrong guess:** that a rollback need end only the tryouts whose hosts held the rejected release. `explore` objected in 2 of 60 seeds, where a tryout had started during the rollout that was then rolled back. Its ref may well be on top of that commit, so such a rollback now ends every tryout, as it ends the canaries' rounds.
- The script passed three times and then failed: a tryout named its hosts in the order in which they had enrolled.

## On real processes

Eighteen hosts ran on four cores of a machine with a load of about 60, so the times are only rough. Each host had a client, the train shipped one commit after another under `traffic: judge` and
`max_unavailable: 4`, and a builder with `--build-user` built `refs/pull/88/head`, which failed every request. That tryout ended 10 s after its order. A sound one then passed, although the leader was killed during it.
Of 68,878 requests, 495 failed, all of them on the bad build's two hosts and within 8 s.

But a sound commit of the train's was barred for its traffic in that run, in a last wave and just as the bad tryout's hosts came back. The run did not keep the verdict's figures. A status from a moment earlier showed slow requests and
no control, and the machine was overloaded. Without a control that bars nothing. The likely cause is that the two hosts had just started the stable release, were no worse than before, and so counted as a control.
Hosts in a tryout's group are therefore nobody's control now, and [a test](data-and-its-readers.md#the-two-inferred-causes) has since shown that cause. In one more run, with a load of 33, every commit shipped: in 11 s without tryouts and in 11 to 16 s with them. Of 62,004 requests, 509 failed, all on the bad build.

## Cost

`BenchmarkTryouts` has 120,000 hosts. On that busy machine a step of the leader took 0.9 µs without tryouts, 65 µs with four that ran on 100 hosts each, and 1.8 µs once those had ended.

## What a second model found

It used `try` on real processes. A repeat with a wrong `--commit` ended the running tryout, and then itself: a tryout is now replaced only once the new one's commit is known. `v1` and `refs/tags/v1` ran side by side.
New settings, such as a kill switch, did not reach a tryout's hosts until its time was up, and now end it. Two refusals did not say what to do. All are mended.
