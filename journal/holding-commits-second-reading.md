# A second reading of holding commits

[Holding commits](holding-commits.md) replaced about 80 tests and several of the lab's checkers. This is the reading of those by somebody who did
not write the change, and an attempt to get wrong answers out of the new rules.

## The checkers

| Checker | Was it as strict? | Now |
|---|---|---|
| History: a release lacks only what had lost a round | No. It compared the rollout with the trial's beginning, so a suspect could be overtaken if it lost later. | It compares the hold's time. |
| History: no held commit is shown as shipped | No. It excused any commit that was ever reverted, which is nearly every held one. | Only a revert before the answer excuses it. |
| History: every culprit is found | No. One lost round stood for naming, even where nothing is held. | That is so only where commits are held. |
| History: all the rules for holds | They had no test. | `TestWhatAReleaseMayLack`. |
| Explorer: what a release lacks | No. A service that holds nothing could leave out a commit that had lost, and any could leave out the revert of a live commit. | Both are violations. |
| The same | Too strict: seed 7310059 failed when an operator went back to an earlier release. | That order is exempt, since its release was judged when it first went out. |
| The planted bug that leaves out a live commit | It changed nothing, and so was missed. | Another edit, which the explorer finds. |
| Explorer and history: reverts, and bars | Yes. They add `revert_after`, and no longer excuse a bar by a trial. | |
| `incidents` | Stricter: no wrong revert, and no stranded commit. Its authors fix in five minutes, so it says little about reverts unless `--longest` is given. | |
| The test of outages that end only new programs | No. It ran for nine minutes, and no conviction can come before ten. | Fifteen, and it passes. |
| `check/trains` | It reverts after 5 s, so no scenario claimed anything of a hold. | `holding.py`. |

The scripts and scenarios that set `revert_after` low, or that expect a name and no revert for a build from CI, follow the new wording. The tests of
head starts and of the order of starts went with those rules. With a `revert_after` of under a minute nothing takes their place.

Of the bugs that were deleted, T4, X9 and X96 are gone. Three were not:

- **X31** still reproduced, unchanged, where commits are not held. It is listed again.
- **T5:** a fix that builds only with two held commits was never tried while the branch was busy, and all three were reverted.
- **X135** had got worse. One outage of 10 s, in the only round that had the fix, got the culprit reverted although the fix was live.

The last two have been mended, and `docs/GUARANTEES.md` says what is left of them.

## Wrong answers

Most came from an order or a force push meeting a hold. The explorer gives no orders to hold or to free, and has no `in_order` or `Depends-On`.

| History | What happened | Cause |
|---|---|---|
| A rollback's fix needs a commit that an operator holds. | The fault shipped again, without the fix. | The floor stepped back over whatever was left out. |
| A commit is live by `ship --build`, or is queued again by a force push. | It could be held, and the next train took it off the hosts. | "Live" meant "shipped by a train". |
| A force push drops a revert while that rolls out. | The reverted commit shipped, although an operator held it. | The success marked it as shipped. |
| A commit is freed while the head is bad. | The train stopped for good. | What returned was suspected, cleared and suspected again. |
| A bad commit with a dependant is freed. | The same. | The dependant was suspected, and had no control. |
| An outage fails a sound commit's first rounds, and a commit that needs it is bad. | The sound commit was reverted. | It had only one round without its dependants, however early. Now one follows the loss that decides the revert. |
| A commit that was held unbuilt is freed, and conflicts with a held one. | No freed commit returns. Mended later, as [J1](bugs/J1-a-conflict-kept-freed-commits-from-returning.md). | The conflict shows in a later tree, and is put down to nobody. |
| A commit ships before one that it lacked. | Its round compared unequal trees (explorer, seed 7310009). | Its parent had a commit that it lacked. |

The dropped revert and the freed commits were found by a throwaway generator over the table's `world`: up to fourteen random merges, orders, reverts,
elections and force pushes, with the promises asserted at every departure, and at the end that the sound tip is live. It played 100 histories in 50
seconds of one core. Five failed before the mends, and three of 200 after the first of them. Three hundred more found the dependant's fault, and J1 several times. Teaching the explorer those orders would keep this up.

Wrong guesses: that a bad commit which mends a build is never reverted where commits are held, and that a fix which git ties to its culprit is hidden
by one short outage. Neither is so.
