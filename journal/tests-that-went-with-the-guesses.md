# Tests that went with the guesses

Between 046812aa and 59c908c7, 78 Go tests disappeared, not counting those of known bugs. A reader who had written none of the changes read the old body of each.
That reader is a model. It ran nothing, so all that follows comes from reading. Of the replacements it read most, and took a few by their names.

Twenty have a replacement that is as strict (a). Fifty-three tested a rule or code that was removed on purpose (b). Five guarded something that should still hold, and that nothing tests now (c).

## Still needed, and untested (c)

| Tests | What is missing |
|---|---|
| `TestARollbackDoesNotUndoAMoveOfDataThatHostsHaveServedWith`, `TestTheRollbackOfASecretDoesNotUndoARunningMoveOfData` | They went because a move is refused, but a file may still add `run.data` or a writable mount. The old code refused `rollback` and `rollback --secret` once hosts had served with an added folder. Both now end that rollout without a word, and its confirmed writes are hidden, though not deleted. The same rollback after the rollout's success is still refused. |
| `TestHostsKeepTheSecretOfARolloutThatAnOperatorEnds`, `TestAHeldSecretThatHasWorkedOutlastsAVerdictOnItsBuild`, `TestAHeldSecretThatTheFirstStageKeepsGoesOnToTheOthers` | A version that 0.4.0 stored as held still goes out with a build, and no test ends or rolls back that build. The code that kept the version when the rollout was ended is gone, so hosts can return to the old value. The journal admits that SE1 and GE12 remain here. But P5's page says that a rollback of code never takes a secret back, and neither the known issues nor the upgrade steps name the exception. |

## Replaced (a)

| Old tests | Number | Replacement |
|---|--:|---|
| `TestAnEarlierTipDropsNothing`, `TestAnEarlierTipNeverDropsALiveCommit`, `TestAReplicaThatIsFarBehindUndoesNoRewrite` | 3 | `TestNoReplicaThatIsBehindIsFollowed` and `TestAnotherBranchNeedsNoFurtherOrder` |
| `TestAReplicaThatIsBehindGetsNoRevertRefused` | 1 | `TestATipThatWaitsGetsNoRevertAndNoRefusal` |
| `TestADroppedTipReturnsOnlyUnderANewCommit` | 1 | `TestADroppedCommitReturnsOnlyByAnOrder` |
| `TestTheDoubtAboutAPrunedHeadEndsOnABusyBranch` | 1 | `TestAnOrderHoldsOnABusyBranchButNotForAnotherRewrite` |
| `TestKeepTakesOverTheRolloutOfABuildWhoseBarWasLifted` | 1 | `TestKeepDoesNotBarAgainABuildWhoseBarWasLifted` has the same body. |
| `TestNoHostMovesIntoAStageWithItsFormerData` | 1 | `TestNoHostMovesIntoAStageThatLacksItsFolder` |
| `TestASecretThatOutlivesAWithdrawalGoesThroughTheGates` | 1 | `TestASecretThatOutlivesAWithdrawalGoesOnToTheOtherStages` |
| `TestTheReadmeNamesEveryOpenBug` | 1 | `TestTheListOfKnownIssuesIsCurrent` and `TestEveryOpenRegressionScriptIsAKnownIssue` |
| The three of `fleet/lookback_test.go` | 3 | `TestHowFarAQueryLooksBack` and `TestAComparisonThatCouldPassOnOtherEvidenceIsRefused` |
| `TestAProgramIsStartedAgainIfItsHomeComesIntoUseWhileItStarts` | 1 | The transcript `home-first-file.txt` has the case, but starts no real process. |
| `TestAProgramIsWaitedForOnlyIfItsHomeHasFiles` | 1 | `TestAProgramWithAFormerHomeIsWaitedForOnlyIfThatHasFiles` has the same body. |
| `TestAHomeThatWentWithTheDataFolderIsMissedOnlyIfItHadFiles`, `TestAHomeIsMissedForAHiddenFileThatAStartHasMade` | 2 | `TestAHomeThatWentWithTheDataFolderIsMissed` |
| `TestAProgramMayDeleteTheFilesOfItsHome` | 1 | `TestAHomeMayLoseItsFilesButNotItsFolder` |
| `TestNoProgramLeavesTheFilesOfAHomeBehind` | 1 | `TestAHomeIsTheServicesWhoeverTheUserIs` and `TestTheHomeOfAMachinesUserIsKeptWhereItIsAndGivenToNoOther` |
| `TestAnAgentThatMayMissFoldersUpgradesItselfBeforeItsFirstStart` | 1 | `TestAnAgentThatIsTooOldIsServedOnlyItsUpgrade` |

## Removed on purpose (b)

| Old tests | Number | What is gone |
|---|--:|---|
| Eleven of `deploy/purge_test.go`, and the two of `volume/keep_test.go` | 13 | A purge no longer picks among the roles' files. `TestAPurgeDeletesNothingInTheRolesFoldersAndSaysWhatIsLeft` covers what they spared. |
| The other three of `builder/stale_test.go` | 3 | No timer believes a tip, and nothing searches for live commits. |
| The two about placeholders in `builder/watch_test.go` | 2 | The file states `fetch` or `omit`. |
| The two about clocks in `analysis/prometheus_test.go`, and `TestAfterARollbackTheFirstWaveWaitsOnlyIfTheBaselineHasNoData` | 3 | Prometheus is not asked about the past. The test that took the third over allows 120 s, where that allowed one minute with data and seven without. |
| The four of `rollout/wayback_test.go` | 4 | No program is stopped on another host's evidence. |
| The four of `state/lostpolicy_test.go`, `TestKeepLeavesAnEarlyWaveAndItsTurnsAsTheyAre`, `TestARolloutGoesOnAfterARestoreThatLostNothing`, `TestARolloutThatKeepTakesOverNamesTheExcludedHosts` | 7 | `keep` resumes no rollout. |
| The other three of `state/secretfates_test.go`, and `TestOneSilentHostDoesNotBringTheOldSecretBack` | 4 | Nothing guesses whether a held secret has worked. |
| `TestALaterStagesVerdictLeavesTheFirstOnItsData` | 1 | A move is refused. The old code also kept a mount that was added beside other data. A verdict now takes it away, which the manual says and nothing tests. |
| The five of `volume/inuse_test.go`, the other three of `volume/homerecord_test.go`, and `TestAProgramThatFailsItsChecksIsKilledOnlyIfItsHomeShowsNoStore` | 9 | Only the migration looks into a home. |
| `TestServersThatAreTooOldAreRefusedByName`, `TestOnlyAnUpgradeOfAHostThatNeverKeptServicesApartInheritsTrust`, `TestAnEarlierSupervisorIsReplacedBeforeItStopsAProgramWithData`, and the two of `supervisor/outdated_test.go` | 5 | The code for nodes from before 0.4.0 is deleted. |
| `TestTheOverlaysOwnTests`, `TestTranslatorsAgreeWhicheverSnapshotTheyStartFrom` | 2 | The migration tool is built from two fixed commits. |

## What accepts more than the new rules ask

| Where | What it accepts |
|---|---|
| The lab's wait for hosts to reach their goal | It gives eleven more minutes if all troubled hosts are on a fallback. In the chaos test three minutes become fourteen. No new rule asks for that longer limit in a fault test, and the condition is looked at only once, before the eleven minutes. |
| P5 | A rollback of code is refused while a secret is in its waves. That follows from the design, but is not among the agreed changes to the promises. |
| P8 | A host that talks to a slow controller may take over 30 s to serve again. That follows from the rule about being cut off, but is not among the agreed changes either. |
| The limits | What remains of K19 (a stale page) and of K26 (a stored service without `drain` blocks a rollback) is now a limit. Both were classed as wrong answers, which must keep an expected failure. Their tests are deleted, and the known issues name neither. CO25, also a wrong answer, is listed as a limit. |
| The limits | A wave can pass although Prometheus does not scrape some of its hosts. The rule asks for evidence about the wave's own hosts. |
| The outside check of trains | After any `ship`, it allows `unknown` for every commit, even one that never shipped. |
| The lab's check of P7 | It still reads `ready`, and allows 30 s after a store is lost. No checker reads `readiness`, so the stricter promise is not checked under faults. |
| The explorer | Its changes of `run.replace` now state a read-only home, so they never play the default, in which `stop-first` makes the home data. |
| The outside check of D74 | It rightly excuses the loss of `secret set --hold`, but the promise still says that commands and flags lose nothing. |

The other loosenings match their rules: the wait for a store, secrets that pass gates and freezes, `stop_first_on_rollback`, `accept`, and hosts under `ignore_silent`.
