# Tests that failed now and then

Each row is a test that failed on a busy machine, or that could be made to fail by a delay at one place.

| Test | Cause | Mend |
|---|---|---|
| `agent.TestACrashLoopEndsInTheFallbackForGood` | A bug: the supervisor gave a dead program's output only 20 ms to be read. | X-lastwords. |
| `supervisor.TestAProgramThatGetsReadyAfterItWasStoppedTakesNoTraffic` | Behind the kernel front the stop signal comes 50 ms after the order. It could hit the Go program before that had set its handler. | The shell becomes that program only after it has had the signal. |
| `explore --seed 179` | The lab was wrong. Its operator applied a file before setting the secret that it uses, was refused in words that said so, and never applied it again. | The operator sets the secret first. No rule of the checker has changed. A second reader found it as strict: the same two orders are given on the same conditions, and `checkSecretsUsable` is meant to refuse the other order. That reader could not make the seed fail at the commit before. |
| `consensus.TestOnRealSocketsAndDisks` | A bug: while the machine's disk took over 0.3 s for a write, no election could be won. | X-slowvote. |
| The script `restore-before-the-stores` | If a store reached the restored controller before that had started Raft, the revocations came back with no line in the audit log. | The stores start once the controller leads. |
| The tests of `store` that use S3 | The server's port was picked, and let go before the server bound it. This was found by reading. | A bound socket keeps the port. |
| Tests of `supervisor` that freeze the supervisor | Looking for it among all processes took so long that its agent killed it for its silence. | The rig looks among its own children first. |
| Tests of `supervisor`, `agent` and `examples` that see a process end | Its number could have gone to another process or thread. | `supervisortest.Processes` knows each by its start time. |
| `supervisor.TestNoRequestFailsAcrossSwitches` | The service's drain left the old program 0.75 s to answer its kept-alive clients. | It leaves 3 s. |
| `supervisor.TestAProgramOutlivesThePermitThatStartedIt` | The permit could end before the program had started. | The next permit is then longer. |
| `examples`, the case `limits` | Its last commit had 30 s to be built and rolled back, but queued for the builder behind the other examples. | It has as long as the commits before it. |
| `examples`, fixed ports and the registry; one test each of `supervisor` and `breakin` | They used a port of 127.0.0.1 that a second run, or another test, could have too. | `supervisortest.Port`. |
| `examples`, weak hosts | A script could be executed while a child of another test had it open for writing. | `supervisortest.WriteProgram`. |
| `proxy.TestAClientsMistakeIsNotCountedAgainstTheProgram` | A bug: the verdict depended on whether the front had begun to read the body. | X-oversized. |
| Tests of the shared dashboard in `web` | Its port was chosen by the kernel and given up, so an outgoing connection could take it. | `supervisortest.Port`. |
| `deploy.TestTheGuideWordForWord` | The guide gave the hosts three seconds to join. | It waits until they have. |
| The script `fetched-builds` | A bug in the fix of T5: the revert waited for a search that could not end. | T5. |
| The lab's `TestOnlyTheBadCommitIsBlamedAmidIncidents` and `TestACulpritIsRevertedAmongBuildsThatCIPublishesOutOfOrder` | They demanded a revert even if the scenario's fix had been merged first, 27.5 s or 41.5 s after the culprit. Such a revert would be T5. | Both scenarios are as they were, and each runs alone. A wait for the revert was tried and undone: see below. `sim.TestCulpritsAreNamedAndReverted` plays them in virtual time too. |
| The lab's `flaky-build` | With a load of over 500 on 32 cores, a verdict came 0.3 s after the checker's limit. Each crash then takes a second or more to look into, most of it in the kernel's list of sockets, and a verdict needs four. | No limit has changed. `.ci/run` no longer runs the lab beside other tests. |
| The lab's `TestChaosWithEverythingMixed` | Not found. At the same load, a rollout ran to its deadline of 20 s, and the last build of `cache` never succeeded. The history was not kept. [A stalled disk is the likely cause](fault-tests-after-the-fixes.md#the-unexplained-failure-of-testchaoswitheverythingmixed). | The same. |
| `consensus.TestOnRealSocketsAndDisks`, again | It used up its two minutes while other fleets on the machine reported that the disk did not answer. | None. |
| The same test, a third time, and `deploy.TestAlertsFireInARealPrometheus` | Six other checkouts were being compiled from nothing beside CI, and a synced write hung for over 5 s. The second failure is a bug in an alert. | X20 has since let elections succeed on slower disks, and X42 mends the alert. Neither test has changed, and the first still needs a disk that answers. |
| The script `blame-supervisor` | A bug: a second host that was slow to blame the build was taken to have run it well. | X43. |
| The tests of `supervisor` in `hoarding_test.go` | The start that was to fail counted as ready if it took over 20 ms to exit. | It has a health check that never passes. |
| `supervisor.TestAFailedStartShows...` | The program that was to fail its start counted as ready if it took 20 ms to exit. | It can no longer get ready. |
| `supervisor.TestAProcessThatLeavesItsCgroupIsStillStopped` | A bug: a program that died just before its adoption left its other processes running. | See H3. |
| `store-disks` in `check/fleet` | A bug: the publisher stayed for 90 s with a hung store, if that had been the first to answer. | X-stalled-upload. |
| `examples`, the case `virtualenv` | A bug in gunicorn 20.1. Its workers get the stop signal from the host, and again from their master. If the second one kills them, the master can fail in its handler of SIGCHLD, lose track of a worker, and wait 30 s for it. Fleetwave kills it at the end of `drain`, as documented, but the test waits no longer than that. On busy cores one of 8 rollbacks failed so, and another took 26 s. | The example gives gunicorn `--graceful-timeout 3`. The test is as it was, and now shows the program's log when it fails. 48 switches under the same load all passed. |
| `relay.TestAHostThatDoesNotReadHoldsUpNobody` | With the race detector on busy cores, its 40 goals took 27 s. The relay rightly hangs up on a host that has taken nothing for 24 s. | If the test has lasted for half of that, the stuck host catches up. Otherwise nothing has changed. On a tenth of a core the old test failed twice, and this one passed twice. |

## A second reader's verdicts

- **`fix_waits_s` (ba37c991) was not as strict.** The tests did forbid something right, since a fix that comes first must cancel the revert. But they also bounded
  the revert's time on real processes, and a wait of 240 s gave that up. P9 does not cover it, because commits on top of a culprit are not sound. Both tests now run with no other beside them.
  - `ci-out-of-order` has its old timing again. Its revert came after 18.5, 20.9 and 22.2 s, and after 35.0 s on full cores, where the fix comes after 42 s.
  - So has `incidents`, and `fix_waits_s` is gone. Its revert has 27.5 s. On shared cores it came after 18.5, 19.5, 20.1, 22.2 and 27.5 s, and six more runs beside CI all passed.
    In five runs on full cores it came too late, as it did in version 0.1.0's one run on busy cores. T5 has used up half of the margin, so this test needs idle cores.
- **The lab's tests by themselves in CI (8c89c7cd): as strict.** The two lists of packages together are `./...`, and a skipped test still fails either part.
- **The guide's wait for its hosts (ee072f9e): as strict.** No document promises three seconds, the last `doctor` must still succeed, and the loop also looks for all three hosts.
- **The failing start in `hoarding_test.go` (bd47b970): as strict.** Only the start that must fail gets the new health check, and no assertion has changed.
- **gunicorn's `--graceful-timeout 3` (7432d730): as strict.** No assertion or limit has changed. A stop signal that never came would still leave the old program running for all of the test's 30 s, and a request
  that the front had not let finish now has less time, not more. The fault is gunicorn's, but Fleetwave sets it off. With gunicorn alone, a signal to all of its processes got a worker killed by a signal in 465 of 520 stops,
  and a signal to the master alone in none of 520. The master logs that inside its handler of SIGCHLD, before it forgets the worker, which fits the account above. But the long wait itself came in none of those stops.
  To signal every process is [documented](rules-in-0.2.0.md#how-a-program-is-contained), and is systemd's default too, and `drain` bounds the wait. So no promise is broken. There is no setting to signal only the first process.
- **The stuck host that catches up (539bc1a5) was not quite as strict, and has been tightened.** Both versions were run against relays with a planted fault. Both catch one that blocks on the stuck host, and one that queues every goal for it.
  But only the old one caught a relay that waits a second for the stuck host at each goal, since the hang-up after 24 s had also bounded the whole delay. The test now sends each goal through a second relay too, which has no stuck host.
  The first may take twice as long, plus 12 s. That catches all three, and a wait of 0.7 s, as the old test does. It passed 20 runs, 20 with the race detector, and four of those at once on one core.
  The author of 539bc1a5 read that change, and finds it as strict as the first version: it keeps every check, and allows less delay wherever the goals alone take under 6 s.

## Runs of CI that failed for the machine's sake, after 0.2.0

- A whole run of `82e5a06d` was started while the lab's tests were still running, and just after several GB had been deleted from a disk that discards. The load was over 400. Twenty
  tests and subtests of the one run and seven of the other failed, all but their parents within 90 s. Those that were read had fleets with no leader, or commands and verdicts that came late. Whether the processors or the disk
  did it was not found out. The lab's tests then passed alone, unchanged.
- `TestOnRealSocketsAndDisks` used up its two minutes under the race detector at a load of about 200. Its log shows steady progress to the end. Two runs by themselves took 19 s together.
- The test of a program that the kernel cannot steer to was skipped on a machine with Multipath TCP off, and a skip fails CI. There it now asserts that the program is steered to. The fallback is still
  tested without root, and on kernels that have it on.
- `traffic-canaries.txtar` failed once on a quiet machine, and the test was wrong. It forbade the word "passed" in `where`, which now says of a culprit that "the branch without it passed". That shows only if
  no poll sees the first run's failure. It and `compare-canaries.txtar` now forbid the word everywhere but in that phrase.
- `TestOneTeamCanNeitherShipNorReadAnothersService` failed once under the race detector, at a load of 160. It asked a relay with a single attempt, which allows 1.5 s for the handshake, and so
  timed the machine by accident. It now tries again as a real client does, and still demands a refusal.

## The three tests that CI refused after 0.3.0

A tester (a model) made each fail, and measured why.

| Test | Cause | Mend |
|---|---|---|
| `what-is-wrong-now` | The product: [FL2](bugs/FL2-a-new-leader-forgot-who-was-back.md), and by reading [FL1](bugs/FL1-doctor-passed-an-unread-status.md) and [FL3](bugs/FL3-doctor-passed-an-outage-under-a-new-leader.md). The test also counted the rows of an answer that said that its leader was new. | Those fixes. The test passes over such an answer. |
| `blame-supervisor` | The product: [FL4](bugs/FL4-a-failed-program-went-on-baking.md), [FL5](bugs/FL5-an-unchecked-host-counted-as-failing.md) and [K20](bugs/K20-an-early-wave-passed-on-an-old-report.md). And with autogroups each supervisor got as much processor time as all nodes together: of 14 runs on two cores 13 failed, and 2 once each node had a session. | Those fixes. The nodes of `dev` and of both checks have sessions of their own. |
| `load.TestASmallFleetOutlivesItsFaults`, the neighbour of a test that is set aside | Its relays and hosts ran under `nice`, and so yielded to every other test. | It uses `Plain`. Its limits, hosts and phases are the same. That also lets its hosts collect garbage as they go, on two threads or more instead of three. |

My first replacement in `what-is-wrong-now` waited for exactly the four rows. A second reader (a model) found that looser, since it waited out a passing row of any kind.
The same reader found that `.ci/run` would have passed without some parts if `taskset` had failed.

`consensus.TestOnRealSocketsAndDisks` is no longer parallel. It ran in real time beside fifteen tests in virtual time, in one process, and had failed twice for that.
CI now compiles everything first, gives the tests in virtual time a quarter of the cores, and bounds the fleets on the rest.

The first run of that arrangement, at b7c1626c on 32 idle cores, took 39 minutes. It had four failures:

| Failure | Cause |
|---|---|
| `mistakes`, in all three parts | The last fix before the run had `ship` ask the controllers before it looked at its path. |
| `snapshots`, from outside | [OR73](bugs/OR73-a-thaw-crashed-the-leader.md), a crash. |
| `web.TestAnOrderIsRefusedInAnotherStateThanThePageShowed` | The product (DB9). A problem reached the page before its status, so its button named no pause. |
| `test-others` did not start | `knownbugs/run` had left Go files among the logs, inside the module. That part was then run by hand, beside the rest. |

The second run, at 270e3827, failed only `TestChaosWithEverythingMixed`, in two ways.

- **P4, a host started an older build.** That showed again in three of four runs. The fallback is now the newest other build, and the checker still counted releases. It now counts builds, and passes 3 of those three records.
  A second reader (a model) accepted that, and noted that the checker does not know that a fallback may move no port, user or data.
- **P6, a rollout was running at the end.** That did not show in those four runs, and CI had not kept the history. The work at 0a591e6a failed in the same way.
  The first guess, that the lab waits for other services in between, was wrong: that is `run`, and not `chaos`.
  `chaos` took one look after the head had shipped, and called that rest. But settings whose rollout timed out get their second try after the commits, and so do commits that the head went around.
  It now waits for what Fleetwave announces, and then demands rest as before. In one of eight runs that watched for 25 s more, the head of that same service shipped without three held commits, and their rollout began 8 s later.
  The failed run's history is lost, so that this was its cause is inferred. A second reader (a model) accepted the change, but saw that it doubled the time allowed. Both waits now share the former three minutes. CI now keeps the lab's histories.
  One of the eight failed otherwise, on two cores that it shared with four fleets and a compiler: commits took a second each, and the last rollout missed its 15 s.

`store.TestARestartedStoreKnowsWhichLogsAreCut` failed once, because its folder gained a file while it was being removed. A builder's call can outlive the server, and began its log after the store had stopped. A stopped store now begins none.

## The runs at 4f4378ec and 9a75fb93

| What failed | Cause |
|---|---|
| `script.TestTheChecksNeitherHideAFailureNorMakeOne` | The product. A `<(...)` could fail after its reader had been judged. It is now waited for. |
| `mutation.TestEveryPromiseHasABugThatStillApplies` | The fix of HO87 changed a line that a planted bug replaces. |
| `agent.TestEachAgentWaitsForTheFormerFoldersProgramToSave`, with the race detector | Since OP31 and OP33 an agent lists the run folders many times as it starts, and leaves three links there. Earlier tests had left 18,000 links and 2,300 folders on that machine, and the agent was still listing them after 30 s. Links are now passed over without a system call. That package then took 35 s, and not 458, but most of the leftovers had been removed too, so the change's own share is not known. Links are still never removed before a reboot. |

## After the run at 7587f6eb

| What failed | Cause |
|---|---|
| `new-version`, once in CI | The product and the scenario: [the stores had deleted the backup's build](the-backups-build-was-deleted.md). |
| The regression script CN107, once | The product: [an excluded host's silence was forgotten](bugs/CN107-included-host-not-ignored.md#a-second-form). |
| `new-version` and `new-version-one-by-one`, after endings gained `all_count` | The check. The command line of 0.4.0 cannot show a newer field, so an ending seemed to change. Such fields are now listed in one place, and a finding names the fields that differ. |
| `shared-files`, after builds got an overlay | The product. A build could no longer make a hard link from its home into its tree. |

The last two were found by playing the checks from outside on four cores, packed as in CI, while the product was being changed.

## A status code in a commit's id

The script `forge-statuses` waits until `status` no longer shows the forge's 502. In one run the stable commit was f2015022ce26, which has those digits, so the wait
never ended, although the warning had gone. The script now looks for 502 as a whole word.

## A quiet branch that counted as busy

The check `webhooks-and-a-forge` waited in vain for a revert, which had gone to a pull request. A frozen leader had made one round take 7.8 s, so four tries covered the branch's whole history,
with exactly the eight pushes that make a branch busy. Two of them were the service's first commit and a revert of Fleetwave's own. Neither counts any more (`TestOnlyPeoplesPushesMakeABranchBusy`).

## Two races that had passed many times

- **`secret-at-gate`, with the race detector.** A `ship` waits for a new secret's rollouts. It took the settings that were pending as the sign that one was to come, and those are only the first stage's.
  If it looked in the moment between two stages, it went ahead and was refused. The service now says whether any stage is due a secret. The script is the only test of that, and meets the moment only by chance.
- **`data` in the check of the fleet.** After a power cut a host could never open its disk again. The harness waits for the old loop device to go, and found it by the path of its file. Once the node's mounts are gone, the kernel gives
  another path, so the wait had always ended at once. If the old file system was still in use, `mount` took it again. A trial with a file held open showed the changed path, and that `losetup` still finds the device by its inode.
