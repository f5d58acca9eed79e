# The promises, checked after the guesses were removed

**The question.** Many guesses of 0.4.0 have been replaced by keys, orders and refusals. Do the old and new promises hold while nodes fail under load, and what does that cost in time?
I am a model, and wrote none of those changes. I found no lost data and no wrong result. Two sentences of the manual mislead.

## What is promised

[The guarantees](../docs/GUARANTEES.md) promise one ending (P1), verified bytes (P2), an atomic switch (P3), only the goal (P4), a final rollback (P5), an exact success (P6), two regions (P7),
no change without a majority (P8), that every commit arrives (P9), that nothing confirmed is lost (P10), and that nobody gets in (P11). These rules are new:

| Rule | What the record must show |
|---|---|
| An order acts on its named target, however often it is repeated. | A repeat gets its first answer. No other rollout or freeze ends by that order. |
| A secret never goes back with code. | Once a version has succeeded, no older one starts or serves, unless it was taken back by name. |
| Writes to `run.data` or `home: data` are kept. | Every confirmed write is on its host at the end. |
| Only a fast-forward is followed unasked. | No rewritten commit sets out before `accept`, and no dropped one after it. |
| Rebooted controllers wait for a store. | They answer no read without one, and do with one. |
| `keep` resumes nothing. | The interrupted build reaches no further host, its hosts go back, and the service stays frozen. |

## Under load

Five controllers, three stores, three relays, two builders and six hosts ran as real processes in namespaces of their own, on three cores. Six services got commits, `ship`, secrets and force pushes, and some builds and secrets were bad.
Operators froze, paused, aborted and rolled back. The leader was killed within 40 ms of some orders, and orders were repeated up to 25 s later, under their own key or a new one.
Nodes were killed, rebooted, paused, cut off and wiped. In each run all controllers and stores were also switched off together, and the controllers came back 15 s before one store.

| Seed | Commit | Requests | Confirmed writes | Orders | Repeats among them | Faults | Rollouts | Secrets | Force pushes | First result |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 771001 | 033ee9f9 | 36,246 | 11,600 | 212 | 75 | 45 | 123 | 33 | 9 | 14 alarms, see below |
| 771002 | e6a026eb | 36,738 | 11,453 | 267 | 114 | 49 | 110 | 30 | 9 | clean |
| 771003 | 59c908c7 | 40,028 | 12,785 | 280 | 110 | 52 | 142 | 44 | 10 | clean |
| 771004 | 59c908c7 | 35,246 | 11,143 | 264 | 100 | 43 | 107 | 46 | 8 | clean, but my script failed in a later step |
| 771009 | 59c908c7 | 28,281 | 9,095 | 210 | 83 | 38 | 98 | 29 | 7 | 11 alarms, see below |

The 4,265 failed requests all went to a host that had just been struck. Controllers answered 4.3 to 4.6 s after the one store was started.
Runs 771002 and 771003 ended with the loss of every controller's data in the middle of a rollout. `restore` was refused without the recovery key. After it and `keep`, hosts had their stable builds, a secret that was newer than the backup, and every write.

The checker caught all 15 doctored records: an ending, damaged bytes, an early start, a failed request, a write lost from each kind of folder, a refused order that ran, a lost commit, an older secret, another answer to a repeat, another target, an unasked force push, an old thaw, an answer without a store, and a resumed rollout.

**The alarms.** I changed the checker after each of these, judged the same records again, and then had no alarm. Nobody else has read those changes.

- In 771001, eleven repeats were refused by a controller without a majority, which cannot know the first answer. Three starts belonged to the rollout that the restore loses on purpose.
- In 771009, a secret's first try got no answer and was stored, and its second was refused for want of a majority. The checker did not know that value, and took it for an old one.

**My other mistakes.** The first start of 771001 had no hosts, since the namespaces hide the cgroups, so agents now get `--trust-programs`. Its restore without a key went through, because the command finds `recovery.key` beside the admin's folder.

## Two cases that the load missed

Both ran at 59c908c7, with three hosts and no load of clients.

- **Code taken back under a newer secret** (771008). Five times the leader was killed during the order, while a host was rebooted, killed, paused, wiped or cut off. The older build always returned with the newer secret, and repeats after a fix left the fix alone.
  Seeds 771005 to 771007 did not get through, because my script's lookup of the target gave the secret's rollout, or was refused.
- **All five controllers on disks from before a confirmed rollback** (771010). They refused every read without a store, and with one they named the missing entry. After `overrule` and `keep` the withdrawn build had started nowhere.

## What misleads

- [The API's page](../docs/API.md) says that `Fleetwave-Fate: refused` means that the order will never run. That is true only of that try, as 771009 shows. The table of exit codes says so, and this sentence does not.
- [The runbook](../docs/RUNBOOK.md) says that a plain `rollback` is refused "for two minutes after another rollback, until a new rollout begins". The lookup was still refused after two newer rollouts had succeeded within that time. The sentence of 0.4.0 had an "and".

## What the changes cost

046812aa (0.4.0) and c88cafe3 ran in turn, three times each, on 32 idle cores (AMD EPYC). The day is `bad-day` cut to 105 commits, [as before](cost-of-the-fixes.md), with the new seeds 77201 to 77203.

| Seconds | 0.4.0 | c88cafe3 |
|---|---|---|
| From merge to healthy, median | 32.68, 33.43, 32.15 | 33.25, 33.71, 32.74 |
| The slowest 1% | 43.59, 48.65, 45.23 | 42.02, 52.35, 47.33 |
| Processor time | 2,267, 2,229, 2,365 | 2,205, 2,388, 2,370 |

Every run was `ok`, no request failed, and the three bad commits were held and no other. The median was 0.3 to 0.6 s slower in every pair, which is less than the spread between seeds. Three runs cannot tell that from noise.

## Not covered

P11, stages and `approve`, `unbar`, canaries, comparisons, containers, submodules, upgrades and mixed versions, agents without `--trust-programs`, and large fleets. P7 was checked only at the end of each run.
The disks were in memory, so no unsynced write was ever lost. A wipe emptied `--data` and left identities and data folders. The load withdrew only 11 successes, none of them under a newer secret. The scripts are not in the repository.
