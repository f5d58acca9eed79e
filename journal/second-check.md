# A second check from outside

This check was made by somebody who had written none of the code, after canaries, reverts, stages, stop-first, turns, secrets and
containers had been added. It looked above all at faults that are never healed, and at those features in combination.

## How

The harness shares nothing with the lab, and is not in this repository. Each scenario starts a fleet of real processes on loopback:
three controllers, three stores, two relays, two builders, and six hosts in two regions. Each host is a PID namespace, so a whole
machine can be killed or frozen. The program records its starts, takes a lock in its data folder, and appends each request to a file
there. A client sends about ten requests a second to every service on every host. An observer reads the rollouts twice a second, and
every command is recorded with its answer.

| Scenario | Faults | Services |
|---|---|---|
| canaries | Half of the canaries and a builder die, and then the other canaries. None returns. | Canaries and reverts, with stop-first, secrets, turns or stages. |
| turns | A host dies in its turn, and a second before a rollback. They return only at the end. | Turns and `ignore_silent`, with stop-first, reverts or stages. |
| stages | A build, a commit and settings fail only in the later stage. Then all of its hosts die, and one loses its disk. | Stages with an approval, a train, canaries or `ignore_silent`. |
| control | The leader, a relay and a builder freeze and a store dies, for good. Then a second store dies, then the majority, then programs. | Most features in one service, and a container with a secret. |
| storm | Controllers, a store, a relay, a builder and agents are killed, frozen or wiped in turn. A kept build is damaged. | The same mixture, and ships without a pause. |
| blame | Bad settings travel with a sound commit. A stage dies during a soak. One canary is left. | Reverts, with and without canaries. |
| frozen | A machine is frozen through a rollback and two more ships, and a relay for good. | Turns with ships that overtake each other, and a container in stages. |
| lasting | A builder freezes in the middle of pushing a revert. A build never gets ready. A lagging stage's host is wiped, and then its hosts are retired. | Stop-first in turns, and secrets that are replaced and rolled back. |
| waves | The leader dies together with a machine that is a canary in a run, and a counted host of three other services. | Several waves, turns, stages and `ignore_silent`. |

Each scenario expects certain things within a time. Its record is then checked for these:

| Promise | Check |
|---|---|
| P1, P10 | Every rollout ended by its deadline. No ending changed, and no rollout was forgotten. |
| P2 | No program started on damaged bytes. |
| P3, stop-first | No request failed, except on a machine that was down or when a program was made to fail. No two programs held the lock, and no acknowledged write was lost. |
| P4, stages | No host started a build before its success in the stage before, its soak and its approval. |
| P5 | No build started after its rollback was confirmed. Live hosts were back in time, and a barred build was refused. |
| P6, `ignore_silent` | At each success clients had seen every counted host serve the build. Only hosts that had been down were ignored. |
| P7, P8 | With one store nothing new ran. Without a majority a ship was refused, and crashed programs came back with their secrets. |
| P9, canaries, reverts | Sound commits arrived. Only bad ones were blamed or reverted, each once, and none got past live canaries. |
| P11, secrets | No stranger, host, relay, store or other team could give an order. No program could read a host's key. No secret was on a disk, in a log or in an answer. |
| `max_unavailable` | No more hosts were starting a build at once than the bound allows. |

## What it found

The first three were suspected from reading the code, and then shown on real processes. Each has a test that fails without its fix.

1. **Bad settings got a sound commit reverted.** Settings that were applied with `--hold`, or whose own rollout was aborted, travel with
   the next commit. The verdict named that commit as the culprit, and a builder reverted it. Such a verdict now blames no commit, and the
   status names both possible causes. The price is that a bad commit which travels with new settings waits for a person.
   (`rollout.TestACommitIsNotBlamedForAFailureUnderUntriedSettings`)
2. **A soak passed although the whole stage before it was dead.** Only reported failures held the gate, so a build that takes machines down
   after the last bake would have gone on to the next stage. Silent hosts now hold it too, until they return or are out of the count.
   (`rollout.TestASoakDoesNotEndWhileTheStageBeforeIsSilent`)
3. **A stage whose hosts were retired could not be removed.** It held every release, and stages could be removed only once all ran the same
   one. A later stage without hosts can now be removed at any time between rollouts. (`rollout.TestAStageWhoseHostsAreGoneCanBeRemoved`)
4. **One request could make a host give up on its stable build.** The `http` front meant to repeat a failed GET once. But a failure on a
   kept-alive connection was followed by a new dial, and its refusal was taken to mean that nothing had been sent. So a GET that crashes the
   program reached three programs, which is when a host gives up and goes back to an older build. It now reaches two at most.
   (`proxy.TestARequestThatCrashesProgramsReachesOnlyTwo`)
5. **Before a service's first success, its canaries refuse clients.** They serve the first build for one bake, and then have no stable build
   to return to until its rollout has succeeded. This is not fixed, and is in LIMITS.md. To keep the build running would assign a build
   that is neither stable nor in a run. The harness counts these requests apart, and prints their number.

The harness was wrong twice. It expected a revert of a commit that does not build while only one builder was up, which the documents
rule out. It now expects the refusal, its reason, and that a person's fix ships. And it took a soak for an approval.
It also missed the fourth finding in two runs, because it accepted an answer from a program that was about to crash again. It now asks afresh.

## What was not checked

- More than six hosts, so not the 0.5% that may be missing. Partitions, slow links, wrong clocks, old disks and power cuts that lose writes.
- Sign-in through a provider, revocation, the rotation of keys, and relays or stores that lie. The repair of a damaged store.
- Windows, webhooks, verdicts from the traffic, comparisons, limits, and every front but `http`.
- Reverts that conflict with later commits, and pushes with a credential.
- Heavy load: each fleet had up to 300 requests a second. Deadlines were 12 to 90 s, and no fault lasted much more than a minute.
