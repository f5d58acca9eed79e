# The new judge under `chaos --mixed`

## The problem

The judge with trials had passed thousands of seeds of `explore`, and had never passed `chaos --mixed`, which mixes outages, settings, secrets,
untidy git, canaries and stages on real processes. Of the first 32 runs after the checker could see every canary run, 23 failed. For each
violation we read the history, and asked whether the product or the checker was wrong.

## What was wrong in the product

| Seed | What happened | The cause, and the fix |
|---|---|---|
| 24, 28 | A sound build was barred during an outage of health checks. | With the `inherit` front, a check is skipped while two programs share the socket, and a skipped check counted as a pass. So starting a replacement made both programs look cured, and their hosts became witnesses against the build. Now an unhealthy program stays so, and its replacement shows nothing until it has passed a check. |
| 1 | After a withdrawal the first stage ran one release and the others an older one, for good. | That release had left its gate when the bad one carried it. It now goes back to the gate. |
| 7 | A stage took no release for five minutes. | The pause after a stall held every build, and not only the one that had stalled. |
| 1, 16 | A rollout that its hosts had given up on ran to its deadline, and held up the fix, or the probes of an incident. | The stable release had been failing on those hosts, so none was a witness, and the rollout waited for evidence that could not come. It now ends at once, as an incident. |
| 50, 63, 67, 70 | A rollout ended "by an operator", and its build was not barred. | The order was about the settings before it, so the build is rightly free. Its cause is now `CAUSE_OVERTAKEN`. |
| 86, 89 | A commit that its author had reverted showed a canary run as still going on, for good. | The run's ending took the commit out of the line before it was shown there. |

For the rollout that nobody could judge we first thought of believing such a host again once it is healthy. That would bar a sound build which had
failed in the same outage. We then ended it as stalled, and the next runs showed that a sound build paid for an outage with a pause of five minutes.

`explore` had missed all of them.

## What was wrong in the checker

We had guessed that the canaries which started a build "after its run had ended" were controls of trials. They were following the first
stage, as canaries do in whichever region they are.

| It did not know that | What it demands now |
|---|---|
| A service without canaries has runs too, on a borrowed host. No call showed those. | `ListCanaryRuns` shows every run. A start needs a run that names its host, and the excuse for runs that the lab may have missed is gone. |
| One host's failure can fail a run, now that only a trial accuses. | Every host on which a sound build is said to have failed came to harm in that run. |
| Settings roll out with no `StartRollout`, and their withdrawal leaves the build. | They were applied, and not held. Each start has the settings of the rollout that justifies it. |
| One rollback can end the next rollout, or withdraw two successes of one release. | Both happen in the very entry that an order explains. |
| A build whose rollout ended in an incident may run on canaries again. | It does so in a run, and is not barred. |
| Bad settings that are held go out with every commit. | The 30 minutes of P9 start when they are replaced. |
| A force push can drop the commit that landed a change again. | The first commit to make the change is judged. |
| A store that restarts counts a build only once it has verified it again. | The build was shown as ready before the start, and a store has restarted since. |
| After a restore a host may have deleted the build that is its goal again. | Only then does a fault of a store put off its recovery. |

The lab's operators had to learn too: to wait until no release is at a gate, to thaw a service that a later stage's verdict has frozen, and to
name the rollout when they roll back twice.

## What remains

A sound build is still barred if an outage ends between its failure on two hosts and their start of the stable release. The checker excuses and counts that.
In a later stage it also freezes a service with a `source`, until an operator thaws it.

## The two failures that were left

**A late rollback (P5) is fixed.** Before a wave opens, the stable release gets no permits for up to 5.2 s, and a host that is still on its way
back needs one. To hold every wave until all hosts are back would let one stuck host delay a fix by ten minutes. So a rollback has a *last call*,
one switch before its deadline, which is also when turns under `max_unavailable` end. Only from then until the deadline does a host that is
not back hold the waves.

**A late ending (P1) stays.** A bare majority commits a success, and loses its last store before it hears that the store has the entry. It cannot show
the success, since one lost disk would undo that. Nor can it show a rollback at the deadline instead: if the store did get the success, and the
disk with the rollback is lost, the next leader finds only the success. A further round of acknowledgements moves the doubt to the last of them.
Either answer could change, and P10 outranks P1. (We were wrong: [it could be mended](bugs/C1-C8-an-ending-changed-or-came-late.md).)

After the first fixes, 15 of 57 runs failed, and none of the three old seeds (463, 482 and 582). One of those failures is [still open](rules-in-0.2.0.md#known-failures), in the lab.
The fixes for the others have small tests, and seed 1 has passed since, but their own seeds have not been run again.
