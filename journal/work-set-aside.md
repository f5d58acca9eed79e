# The work that was set aside after 0.3.0

CI refused three submissions that came after a4cc6e51, each for [one flaky test](flaky-tests.md#the-three-tests-that-ci-refused-after-030). Their commits were lost, and their tree survived.
**Its tip is 0a591e6a.** The next commit, 50d7df4e, takes the tree back to a4cc6e51, since only fixes are wanted for now. Read its journal with `git show 0a591e6a:journal/README.md`.

## The bugs of the work that was set aside

CI refused 0a591e6a, which mixes features with fixes. These are the bugs that it fixed or found, taken from its journal, changelog, known bugs, tests and list of open bugs.
The journal pages of its features were searched for faults and read only in part, so the last two tables may lack some. Faults of its own checkers are left out.

To *try* a bug, its test was copied from 0a591e6a into a4cc6e51 and into main (25d17840), and run once on each. All are tests of one package, most in virtual time.
**No bug here was shown on a real fleet, and no seed was played again.** Paths are those of 0a591e6a, under `internal/`, without `control/`.

### Shows on a4cc6e51 and on main

The test fails on both, as the last column says. For SA1 to SA11 it passed in a trial with the fix carried over. Those fixes have yet to land, since they change the judge and `explore` has not run on them. Their tests are in knownbugs. SA12 and SA13 have tests only at 0a591e6a.

| Bug | Fix | Test | How it failed |
|---|---|---|---|
| SA1. `rollback --to` is reported as done, leaves a stage on the undone code, and bars nothing | state/rollback.go, rollbackto.go | `TestARollbackLeavesNoStageWithTheCodeThatItUndoes` | The order was accepted. |
| SA2. A round frees a bad commit without running it where it had failed | rollout/trials.go | `TestARoundFreesNoCommitThatItHasNotRunWhereThatFailed`, `TestARoundGoesBeyondItsGroupToWhereAJoinedCommitFailed` | The commit was freed. |
| SA3. A restarted leader ships the fault that hosts have just given up on | rollout/abandoned.go | `TestANewLeaderWatchesACommitForAsLongAsTheAbandonedBuildLasted` | It succeeded on 20 of 20 hosts. The test sets the clock by hand, and CO18's fix may have removed the real trigger. |
| SA4. A rollback between two failed saves is not noted for the next agent | host/reconcile/disk.go | `TestARollbackBetweenTwoFailedSavesIsLeftForTheNextAgent` | The note lacked the goal. |
| SA5. A sick canary that joins a lone one completes a conviction | judge/trial.go, state/trials.go | `TestASickCanaryThatJoinsALoneOneDoesNotCompleteAConviction` | Both hosts counted. |
| SA6. A tree ships without a suspect that has lost no round | judge/line.go | `TestNoTreeShipsWithoutASuspectThatWasFoundAfterIt`, without its helper's fields for features | The tree was not provisional. |
| SA7. A start that never happened has an unhealthy, serving program stopped | host/reconcile/obstacle.go | `TestAnUnhealthyProgramIsNotStoppedForOneStartThatNeverHappened` | It was stopped before its replacement started. |
| SA8. The fix of a barred commit never ships if its first build fails | judge/rounds.go | `TestAFixWhoseFirstBuildFailsShipsAlthoughItsParentIsBarred` | Nothing shipped in five minutes. |
| SA9. A returning commit makes the line flip without end | judge/line.go | `TestACommitDoesNotReturnInATreeWhoseRunMakesItTheHead`, with SA6's helper | The running tree was replaced. |
| SA10. `leave` and the registration of a build give up in a slow election | transport/client/client.go, controller/membership.go | `TestAnOrderInDoubtOutlastsASlowElectionWithOrWithoutAKey` | Both failed, and `freeze` passed. |
| SA11. Canaries run a build again and again until its builder reports | rollout/canaryplan.go | `TestABuildThatAwaitsItsBuilderIsTriedOnlyOnce` | 9 and 20 runs, for one. |
| SA12. Reverts are late: one culprit's revert is tried as the next one's fix, and a whole round is played twice | judge/verdict.go, whole.go | `TestTheRevertOfOneCulpritIsNotTriedAsTheFixOfTheNext`, `TestOnABusyBranchARevertWaitsForOneWholeRound` | There were more rounds. It is only a delay. |
| SA13. Hosts' error messages swell a relay's summary | relay/aggregate | `TestTroubleWithEveryServiceOfEveryHostFitsInASummary` | 12 MB for 40,000 messages, where the test allows 2. The leader's limit of 32 MiB was not reached. |

### The same as a known bug

"Listed" says whether the lists of fixed ids had it when main was at b7c1626c.

| Bug | Fix | Test | Id | Listed | Tried |
|---|---|---|---|---|---|
| A wave that dies late in its bake lets the next one open | rollout/rollcall.go | `TestAWaveWhoseHostsWentDownLateInItsBakeIsNotFinished` | K20 | Yes | Fails on a4cc6e51, passes on main. |
| A restarted leader loses quiet time | consensus/bounds.go | `TestARestartedControllerThatLeadsLearnsHowLongTheLogWasQuiet` | CO18 | Yes | No: the test does not compile. |
| A force push forgets a hold | state/commits.go | `TestADroppedCommitsReleaseStillHasItsAncestors` | TR1 | Yes | No: the test stops before that part. |
| A commit returns without what it `Depends-On` | judge/line.go | `explore` 2001821 | TR3 | Yes | Read only. |
| A failure in a shell function ships | builder | builder/script_test.go | K10, M19 | No, but b006ddb7 fixes K10 | Read only. |
| A merge ships without an edit that a held commit made too | builder | `TestAMergeNeedsACommitWithWhichItSharesAnEdit` | X200, K14 | No, but b006ddb7 fixes this form | Read only. |
| `TestOnRealSocketsAndDisks` starves beside other tests | consensus/sockets_test.go | The same | K74 | No, but main has changed that file | Read only. |
| A sound commit is named for one that returns with it | state/line.go | `TestACommitIsNotNamedForTheFaultOfOneThatReturnsWithIt` | TR19 | No | **Fails on both.** It passes with the fix carried over. |
| A freed commit's conflict keeps all others from returning | judge/line.go | `TestHistoriesOfHeldCommits` | J1 | No | **Its test in knownbugs fails on both.** The fix that was carried over has not been run. |
| A stolen relay turns an outage into a bar | rollout/accusation.go, host/reconcile/challenge.go | `TestAStolenRelayCannotTurnAnOutageOfEveryBuildIntoABar`, and one for traffic | S8 | No | **The first test and that in knownbugs fail on both.** |
| An outage that no count shows leaves a sound commit named | fleet/hosts.go | `TestAnOutageBeforeTheStableBuildIsBackTakesANameBack` | X180 | No | **Its test in knownbugs fails on both.** |
| A lagging git replica takes the fleet back | builder/stale.go | `TestAnEarlierTipNeverDropsALiveCommit` | K8, M4 | No | No: the test does not compile. |
| A change of branch is taken for a lagging replica | builder/stale.go, state | `TestNamingAnotherBranchIsAnOrderUntilItsFirstCommitIsSeen` | TR45 | No | Read only. |
| A new `in_order` misses commits seen before | judge/guard.go, state/holds.go | `TestHistoriesOfHeldCommits` | K14 | No | Read only. |
| A conviction bars nothing | state/bars.go | `TestHistoriesOfHeldCommits` | K43 | No | Read only. |
| `--stop-first` misses a release that a restore lost | state | `TestAnOrderToStopFirstReachesAReleaseThatWasLost` | K23 | No | Fails on a4cc6e51, and does not compile on main. |
| A supervisor's hand-over cuts requests | host/supervisor/standin.go, successor.go | `TestAHandOverCutsNothingIfALongRequestIsAlwaysUnderWay`, `TestASwitchDuringAHandOverCutsNothing` | K44, M16 | No | No verdict: on both, the first timed out waiting for the hand-over, and the second did not finish. |
| "Held up", though later commits ship; a canary named twice; no `--failing` host | rollout | `TestAHeldCulpritHoldsNothingUpAndItsCanariesCanBeFound` | K50, K54 | No | **Fails on both.** |
| `where` names the wrong rollout, and says `held` of a withdrawn commit | rollout/where.go | `TestAWithdrawnCommitNamesTheRolloutThatShippedIt` | K50, K51 | No | **Fails on both.** |
| `apply` names fields, and not the file's keys | fleet/spelling.go | `TestAServiceIsDescribedInTheWordsOfItsFile` | K54 | No | **Fails on both.** |
| All of a held build "had to move" | Not located | Not located | K54 | No | Read only. |
| A culprit "needs a fix" after a rollback | rollout | `TestACulpritThatHasShippedWithItsFixNeedsNoOtherAfterARollback` | K49 | No | It passes on both, so it does not settle K49. |
| `rollback --to` names one withdrawn release of two | Not located | rollback-further.txtar | K52 | No | Read only. |
| `origin.git` fails only on the builder | operator/servicefile | `TestARelativeRepositoryIsFoundOrRefused` | K53 | No | No: the test does not compile. |
| Reboots in turn bar or roll back a sound build | None | `reboots-in-turn`, `reboots-in-turn-on-six` | X5 | No | Read only. |

Its other open bugs with a reproduction were in a4cc6e51's knownbugs already, except X201 and X202, which are below.

### Does not show

| Bug | Fix | Test | Tried |
|---|---|---|---|
| A commit is named for the fault of one that is reverted later | state/line.go | `TestACommitIsNotNamedForTheFaultOfOneThatIsRevertedLater` | **Fails on a4cc6e51,** passes on main. Which change mended it was not sought. |
| An outage uses up the round of the whole branch, and sound commits are reverted | judge/trial.go, whole.go | `TestAnOutageDoesNotUseUpTheRoundOfTheWholeBranch` | Passes on both. But both still count such a round whatever its control did, so another history may show it. |
| A round changes a shipped commit's record without logging it | state/trials.go | `TestARoundChangesNothingUnloggedOnceALargeReleaseHasPassedItsCommit` | Passes on both. |
| A build succeeds because its hosts leave | rollout/leavers.go | `TestAHostThatLeavesBeforeTheBuildGetsReadyStillCounts`, `TestABuildThatDrivesItsHostsAwayGoesNoFurther` | Pass on both. |
| A build takes the memory of its own base | distribution/cache | `TestABuildDoesNotTakeTheMemoryOfTheBaseThatItNeeds` | Passes on both. |
| `dev` misses a listener on another address | operator/dev | `TestAListenerIsSeenFromTheOtherAddressesOfItsBlock` | Passes on both. |

### Read only, not yet tried

The worst come first.

| Bug | Fix | Test | Remark |
|---|---|---|---|
| With `git-lfs` installed, a compressed LFS pointer ships | builder/checkout.go (`withoutLFSFilter`) | Not located | Main still runs the filter, and takes `.git/lfs/objects` as the sign of a fetch. |
| Two sick canaries convict a sound commit, since both controls ran on one host | rollout/trials.go (`retried`) | `explore` 2000486 | Main lacks the mend. |
| Under `stop-first`, a host counts a loss against a build that it never started | host/reconcile/advance.go | testdata/host-loss-before-start.txt | Main has the old order of steps. |
| Of two rollbacks in a row, the second loses its turns at the first one's last call | rollout, state (turns) | `explore`, with shards | It may apply to plain `max_unavailable`. |
| A host that cannot check its program, or whose program has recovered, needs no turn | rollout, host/reconcile (turns) | Not located | Its journal says "under every bound" of the first. |
| The next commit replaces a hotfix of a service that is not frozen | state/wholepins.go | `TestOnlyAHotfixThatIsLiveKeepsCommitsBack` | The test does not compile. The fix adds a flag. |
| A live commit can be held after its branch was cut short | state/commits.go, contents.go | `TestADroppedCommitsReleaseStillHasItsAncestors` | On both, the test stops earlier: an id that begins another is called ambiguous. Git's ids cannot do that. |
| A late thaw from a problem's button ends a newer freeze | operator/web | `TestAnOrderIsRefusedInAnotherStateThanThePageShowed`, one run in four | It could fail CI. |
| A retried `resume` or `thaw` ends a later pause or freeze | operator/cli/steer.go | steer.txtar | The fix adds flags. |
| Canary runs of a held, reverted commit start and are cancelled without end | rollout/canaryplan.go (`offLimits`) | `explore --with holding,reverts` | Main lacks the mend. |
| One bad chunk in a hard-linked file takes both good builds | distribution/cache | `TestOneBadChunkInASharedFileCostsAHostNoBuild` | The fix and the test need parity. |
| A watcher misses a loss that an earlier one has repaired | distribution/cache/watch.go | `TestAWatcherCanTellOfALossThatAnEarlierWatcherHasRepaired` | The test does not compile. |
| A health command's timeout includes the time to start it | host/supervisor/supervisor.go | `TestAChecksTimeoutLeavesOutTheTimeToStartItsCommand` | The test does not compile. |
| A host swells a summary by reporting on others' services | relay/aggregate/report.go | `TestAHostCannotSwellASummaryByReportingOnOthersServices` | The test does not compile. |
| One side of a round is collected while the other is uploaded | state/trials.go | Not located | Both are then built again. |
| A rollback's download waits behind one with smaller pieces | distribution/transfer | `TestTheBuildThatMattersMostGoesFirst` | A delay. |
| `secret set` with the same value restarts every host | See same-secret.md | examples/secretsync_test.go | The fix adds a flag. |
| `commits` says "did not build" of sound commits on top of a culprit | operator/cli/commits.go | `TestACommitIsNotBlamedForTheBuildOfACulpritBelowIt` | The test does not compile. |
| A sound commit never ships when a fix conflicts with a commit that breaks the build | None | `explore` 11004891, 11008094, 11009417 | Open there. The cause is that of the first seed. |
| A round counts although its control began after the suspect had crashed | None | `explore` 8100006 | Open there. Found with probes, but the rule is older. |
| A release leaves out a commit and its revert, or a live commit | None | `explore` 11005464, `chaos` 530108 | Open there, and perhaps the checkers' fault. |
| A canary run has a host that is no canary | None | `chaos` 530103 | Open there. |
| A soak that does not end; a request that times out; a store that keeps exiting; a wait for a thaw; late commits | None | `chaos` 530101, 530102, 530105, 530112 and seven more | Open there, on overloaded cores. |
| A rollout begins after the lab has seen the service at rest | None | `TestChaosWithEverythingMixed` | Open there. |
| No train leaves for 130 s on a day with seven bad commits | None | `random-day` | Open there. Probes or load may be the cause. |

### Only in a feature that is set aside

These were judged by reading. The page is that of 0a591e6a's journal, which has the fix and the test.

| Bug | Page, or state |
|---|---|
| A pin of two replicas stops both | Open: `orders-race-for-turns`, seed 5301 |
| The train waits for an `unpin` | Open: `explore` 8100014 |
| X202. A shard's last replica is stopped | Open |
| X201. A base that is lost whole takes both good builds, since parity replaced mirrors | Open |
| A migration's failure in the background counts as done | Open |
| Four suspicions about its own mends: health commands, whole rounds, reboots and notes | Open: suspected-faults.md |
| A pin that holds hosts during a rollback's turns stops all replicas | pins.md |
| The hosts of an ended pin stop together at the last call | pins.md |
| A pin of a borrowed host keeps the commit on trial | pins.md |
| An `unpin` in the last wave lets one host of four make a success | pins.md |
| A pinned ref goes on with bytes that have failed | pins.md |
| A ref that fails is built again and again | pins.md |
| A timed pin replaces a hotfix | pins.md |
| A hotfix that was merged as several commits ships in part | pins.md |
| An open pin loses its secrets | pins.md |
| A pin that holds a host restarts it | pins.md |
| A pin takes a drained canary, or stops a replica that seemed down | shards.md |
| A first stage with one replica never ships | shards.md |
| A borrowed or returning replica is stopped out of turn | shards.md |
| A shard that was cut off goes back all at once | shards.md |
| A new leader lets a host drain out of turn | shards.md |
| A turn rests on dead replicas' last reports | shards.md |
| A trial runs a commit that an earlier service has reverted | order-between-services.md |
| A backend's canaries go back ahead of the frontend | order-between-services.md |
| A revert that one service holds brings its commit back | order-between-services.md |
| A round waits for a tree that may never run | order-between-services.md, quicker-reverts.md |
| A build shipped by hand has no commits in a chain's rollback | order-between-services.md |
| Four faults of `keep` in a chain of services | order-between-services.md |
| `resolve --done` covers commits that never ran | single-runs.md |
| An old goal or backup has a migration run again | single-runs.md |
| `keep --build` makes a migration live with no run | single-runs.md |
| A migration starts on a host that is to drain | fault-tests-before-0.2.0.md |
| A turn ends before balancers have found its host again, in three forms | balancers.md |
| Three faults of builds for several processors | processors.md |
| A saved bake outlasts a failure that an old disk has forgotten | outside-checks.md |
| X187. A build that reboots its wave after a saved bake succeeds | served-bakes.md |
| A rack's host is its own witness of an outage | served-bakes.md |
| A new leader ignores a slow victim | served-bakes.md |
| An outage is shown as a fault of age | faults-that-need-hours.md |
| Orders to hand over the lead stop everything, name two successors, or exit with 1 | slow-servers.md, outside-checks.md |
| A leader makes way after it has recovered | slow-servers.md |
| A checkpoint ends its link before it has parity, or after a failed read for parity | frozen-builds.md |
| Rules are missed in a sleeping service | idle-services.md |
| A relay that claims every host makes merged reports dear | idle-services.md. `TestARelayThatClaimsEveryHostCostsLittle` fails on both, but on a denial that it expects to count, and not on cost. |
| A relay with 2,500 scattered services is refused | idle-services.md |
| A probe's suspect waits for ever | quicker-reverts.md |
| The linter's folder spoils the script `incremental` | flaky-tests.md |
