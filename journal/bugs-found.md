# Bugs that fault tests and checks found

Each item says what was wrong, how it was found, and how it was fixed, oldest first. Tests and flags have the names of their day.
"Not the product's" marks a bug in the lab or the checker.

- A store on S3 listed a build whose object was damaged, if another store refilled its wiped cache before it had read that object. Found by `TestS3`. Now only objects that the process has written or read back count.
- An agent killed between writing the two copies of its memory, and then cut from power during the next save, came back with an older goal than it had acted on. Found by TestMemorySurvivesPowerCuts, which tries every pair of cuts. A save now overwrites the copy that is behind first, and a copy is synced when it is loaded.
- A host that the next rollout reached before it had finished a rollback dropped the good build for the new candidate, and was left on the bad build, or on nothing, until that candidate got ready or failed (P5). Found by scenarios/host-faults.yaml: rollback_s was 20.3 against a limit of 20. Such a host now goes back to the stable release first; 4.8.
- The fleet's clock could leap forward at an election and cut a bake short. Found by `explore`. Followers now follow the leader's clock backwards too.
- A rollout that survived an election which lost entries ran past its deadline by the time that was lost. Found by `explore`. The wall clock's excess is now charged to it.
- `ship` uploaded across the WAN: an operator has no region, and the member list's first store is whichever enrolled first. Seen on the dashboard, where a 30 MB build was "in none yet" for 6 s. Now the store that answers soonest goes first.
- No train left while commits came faster than a build crossed between the stores, because the second store always turned to the newest. Seen on the dashboard; `scenarios/thin-store-link.yaml` repeats it. Now a build under way is finished first.
- A train whose build was lost in one store and damaged in the other held every later commit until its deadline (81 s in the lab, 40 minutes by default, which breaks P9). Found by `scenarios/store-faults.yaml`. Now it ends as overtaken 10 s after a later build is ready.
- The lab let bytes leave racks and stores without crossing the uplink. Found because `store_copies` was 0. Bridges no longer answer ARP ([lab.md](lab.md)).
- With one controller of three frozen, every order was refused although both stores were up. Found by
  `cmd/fleetwave/testdata/outage.txtar`. Stores did not serve the witness yet. They do now.
- On a machine that had run out of threads, a launcher or a program died as it started, and a good build was blamed and barred. Found by scenarios/host-faults.yaml on an overloaded machine. A launcher now says when it is about to exec, and a death before that is the host's fault; so is a crash while the machine is within a tenth of kernel.pid_max. A cgroup's limit on tasks is not recognised.
- Statuses for relays filled the leader's link, so permits came up to 6 s late. Found in `stragglers`, from the programs' start times. Counts are now paced ([status-to-relays.md](status-to-relays.md)).
- Someone following a build's log was told that it had ended, if the store lost the builder's connection first. Found by `TestALogIsFollowedAcrossALostStore` on two cores. Now the store says that the log was cut, and the reader goes on at another.
- A leader whose disk was full or hung stopped its heartbeats but not its empty appends, so nobody replaced it. Found by `TestAConnectedMajorityLeadsWhateverElseIsCut`. Every request now leaves through one gate that checks the disk.
- A store that lost its disk while a controller was being vouched for could be renewed by the deposed leader, and a shown entry lost. Found by spin (`journal/models.md`). The stores are now read after the peers are fenced.
- A controller that had been added but not promoted restarted Raft every 4 s and said that it was catching up. Found by `controllers.txtar`. It now waits, and says that it has no vote.
- An agent took 153 MB with 1 MiB chunks, a rack of 40 and 32 cores. Found by forcing those in the lab ([cache.md](cache.md)). It now sets a soft limit on its heap.
- A log command from a newer version was applied as a tick of the clock, so an old controller would have diverged in silence. Found by reading, for [upgrades.md](upgrades.md). It now stops.
- A rack mate that offered every piece and then refused each one kept a host from importing any, for ever. Found by `FuzzAHostilePeerCannotStopADownload`. A peer that refuses is now not relied on for a while.
- A host received 21.2 Mbit/s under a cap of 20, as answers came in a bunch. Found by `TestLimitsHoldAndChangeLive`. The cap now counts arrivals as well as requests.
- The simulator's crawling link, once mended, still owed 47 s at its old rate. Found by `TestProgressAfterRandomFaults/19`. Links now commit themselves only 2 s ahead. The model was wrong; the test is unchanged.
- An admin's `ChangeController` with no controller in it panicked in the state machine, which would have stopped every controller at every start. Found by reading; `FuzzAnyCommand` now tries every kind of command. It is rejected.
- A stolen relay could replay an old goal to a host that was new to the service, keep silent, and have it start a withdrawn build. Shown by `TestAStolenRelayReplaysThePastToANewHostInVain`. The cut-off exception now needs an earlier permit ([break-in.md](break-in.md)).
- A host token and a host's public key fetched that host's proof key. A token could also tie a controller's key to a name, and so get it revoked. Shown by `TestAStolenTokenTakesOverNobody`. An enrolment is now signed by its key.
- A token for one name could take that name over again until it expired, and no token could be revoked. Shown by `TestATokenForANameTakesOneKey`. It now takes one key, and there is `token revoke`.
- Any member but a host could renew into a certificate that curl took for a controller's, and any could fill the log with moves. Shown by `TestNobodyRenewsIntoAControllersPlaceOrFillsTheLog`. Only controllers' certificates name an address, and moves are rationed.
- An operator could send a selector of a million values, to be tried on every host under the replicated state's lock, or leave a megabyte in each audit record and receipt. Shown by `TestAnOperatorsRequestsAreSmall` and `TestLongWordsDoNotSwellTheState`. Such requests may have 16 kB, and what is kept is clipped.
- A relay or a store could send 32 million empty parts in one message, on any number of connections. Found by reading; held by `TestASmallMessageCannotUnpackIntoALargeOne`. Parts are counted first, and a peer has one link.
- A revoked relay kept its hosts, since they heard of revocations only through it. Found by reading; held by `TestAHostHearsOfARevocationThatItsRelayKeepsFromIt`. Hosts ask the controllers about every ten minutes.
- A store could make a publisher start readers without end. Shown by `TestAPublisherLeavesAStoreThatAsksForEver`. It may ask eight times.
- A process that a build left behind could swap the output for a link, and have the builder publish its own key. Shown by `TestNoLinkThatIsMadeLaterLeadsOutOfTheCheckout`. Every read stays inside the checkout.
- The leader cut a relay's error text in the middle of a character. The verdict that quoted it could not be marshalled, so the rollout would never have ended. Shown by `TestARelaysProseCanBeLoggedAndPrinted`. It is clipped and cleaned as it arrives.
- If a lost build turned up while its train's permits ran out, the leader would have proposed for ever an ending that the replicated state refused. Shown by `TestATrainWhoseBuildTurnsUpAtTheLastMomentGoesOn`. Only a verdict stands.
- A stream of orders put off a verdict past the deadline. Shown by `TestAFloodOfOrdersDoesNotPutOffTheEnding`. At the deadline any ending goes first.
- A rollback that named no rollout, and waited while a verdict ended the running one, withdrew the success before it. Shown by `TestARollbackThatAVerdictOvertakesUndoesNothingElse`. It is tied to the rollout that runs when it arrives.
- One host that ignored challenges and kept asking for the fallback's permit held up every success. Shown by `TestOneStolenHostCannotHoldUpASuccess`. The last wave grants none for the fallback.
- With a bare majority and no store, a rollout could start on top of a success that was not yet durable, and its rollback at the deadline then showed that success. Shown by `TestNoRolloutStartsOnTopOfAnEndingThatMayYetBeLost`. Such an order waits, and is then refused.
- Withdrawn commits still showed as shipped, and after any operator's rollback, halving shipped the suspects again. Shown by `TestWithdrawnCommitsWaitForTheFixAndAreNotHalved`. They go back in the queue, and wait for a later commit.
- A lost build was made again only for the head, so a sound commit under a broken head waited for the fix. Shown by `TestALostBuildIsMadeAgainThoughTheHeadIsBroken`. It is now the newest commit that could ship.
- A build was collected between its upload and its builder's report, if ten more had been registered meanwhile. Shown by `TestABuildOutlastsItsUploadHoweverManyFollowIt`. It is kept until a commit names it.
- A build stayed ready on the report of a store that had been retired or revoked. Shown by `TestAStoreThatIsShutOutNoLongerMakesABuildReady`. Its copies now stop counting when its key is revoked.
- After a restore, host numbers were given out again, and two hosts could share one at a relay. Shown by `TestNoHostNumberIsGivenTwiceAcrossARestore`; held also by `TestTwoHostsCannotShareANumber`. The member list carries a limit, and a relay goes by the directory.
- Enrolments were batched by count, so a thousand hosts with many labels could pass the limit on an entry, and all be refused for good. Found by reading, and not tested. They are batched by size.
- A link capped at 30 Mbit/s carried 33.3, because all nine importers of a region spent the same saved-up time at once. Found by `TestLimitsHoldAndChangeLive`. They now wake at different moments, and save less.
- `plan` called a service unchanged if only its `notify` had changed. Found by reading; shown by `TestAPlanNamesTheSectionThatChanges`. It compares that too.
- A relay ranked member lists by version alone, where every other node puts newer keys first. So one member list signed with a stolen old key kept it from passing on any later one, until it restarted. Found by reading; shown by `TestHostsHearOfNewKeysWhateverVersionTheOldOnesSigned` and `TestAMemberListThatClaimsNewerKeysThanSignedItDisplacesNoOther`. There is now one rule, and a relay passes on only what it has itself adopted.
- Hosts left a relay that was only slow, and their handshakes kept it so: 120,000 never recovered. Found by `swell`. They now wait a random time that grows with their number, and relays admit them in turn.
- Replacing a wave's stragglers voided the permits on their way and so made more, without end. Found by `swell` at 120,000. The wait grows with the fleet; not yet run again at that size.
- Watchers whose relay restarted stayed on the controllers for good. Found by `swell`. They go back after 10 s.
- An agent whose port was in use enrolled before it failed, and left a silent host that no rollout in a small fleet could do without. Found by making mistakes while following the guide. The port is now tried first.
- With no builder, or a mistyped repository, `status` said "idle" and `doctor` found nothing. Found the same way. Builders now tell the leader what they cannot fetch, and both commands say so.
- `where` called a commit "live", on 0 hosts, after a force push had removed it, and called a fix "held" while it was being built. Found by hand.
- A program that inherits its socket and ignores SIGTERM was killed at the end of its drain with a request just accepted (P3). Found by `fleetwave-lab chaos --minutes 6 --seed 12 --controllers 5`: one request failed. The supervisor now freezes it, kills it if it has no client, and otherwise thaws it and looks again, for up to 2 s. One that is never idle still loses its clients.
- A host that had given up on a build, and was then sent back to it by a withdrawal, went on serving the withdrawn build through its rest, which doubles up to an hour (P5). Found by `explore`, one seed in 10,000. It now rests only while it serves something that the goal assigns.
- A host could take itself to be cut off less than 6 s after an answer, because it counted from the ask. Found by `explore`, one seed in 10,000. It now counts from the answer.
- Not the product's: in one seed of 10,000 hosts ignored every goal, after two elections that lost entries reused an epoch. `explore`'s model of the log lacked the leap of the term that the real boot guard makes, and that epochs follow. It has it now.
- In a large region, gateways took a busy gateway for a failed one, and brought its pieces across the WAN again (1.25 copies, simulated). Found by `fleetwave-lab sim scenarios/corvane.yaml`. Those pieces now wait until the end is near ([simulator](simulator.md)).
- While a large build filled a host's link, the small builds of other services got nothing until it was whole, and one rollout ran out of time. Found by `scenarios/faults/hot-service.yaml`. Each download judged the room for requests by the size of its own pieces, so one with large pieces kept it fuller than the others would ever allow. They now share one measure.
- A leader whose wall clock was hours fast, after an election that lost entries, rolled a rollout back and showed that ending before it was durable, as if its deadline had passed. When that entry was lost too, the rollout ran again (P1). Found by `explore`, one seed in 10,000. Only the fleet's own clock now makes a rollback inevitable.
- Three controllers waited, rightly, for an entry that a store had marked and none of them had. When both stores then lost power they forgot the mark, vouched for each other and went on without 91 entries. Two disks had been lost at once, which is more than P10 promises, but they had known better. Found by `chaos --minutes 6 --seed 9104`. A controller now remembers the highest mark until it restarts.
- Not the product's: in that run `chaos` wiped a controller while another's corrupt log was still to be found, against its own rule of one at a time. It now counts a corrupt controller as having lost data until it has restarted and caught up.
- The same run showed more: with most controllers plainly empty and no store answering from the start, they went on with whatever the last one had (P10). `TestAnEmptyMajorityWaitsForTheStores` lost a write. They now wait for every store, or for an operator.
- A build's log was missing in a fleet that had only just started. Found by `commits.txtar` on two cores. The likely cause, from reading: the builder had not yet heard of any store. It now asks for the member list first.
- Bits that flipped on a builder's disk before its output was hashed were signed as part of the build, and ran on every host (P2). Found by `chaos`, seeds 9111 and 9202. A service can now name a command that checks the output after the hash ([builders](builders.md)).
- A host that had given up on the stable build, and slept through a rollback, went on serving the rolled-back build until the next candidate had arrived (P5). Found by reading, and shown in `internal/host/reconcile/testdata/rollback.txt`. It now tries the stable build meanwhile.
- Not the product's: `check` held a start against a build that was forgotten 100 s later, shipped again, and read before it was ready again (P7). Seen twice with `chaos`, seed 9202. It now knows when a build may have been forgotten.
- A thief of the fleet's keys could make up an admin, give one order, and so be renewed through every later rotation (P11). Found by `chaos --minutes 2 --seed 301 --chores controllers,keys,theft,exclude`. An order no longer puts an unknown key into the log ([key-rotation](key-rotation.md)).
- The first fix for that checked the key and not the role, so a thief who also had a viewer's key could make it an admin's until the retirement, and create a token that outlived it (P11). Found by hand, from the runbook. The log now decides both.
- `keys retire`, repeated with its key after an unknown fate, was refused for ever, because the log had kept its answer of "too early". Found by `chaos --minutes 4 --seed 308 --chores revoke,overrule,exclude,theft,keys`. That is now checked before the log, and a kept refusal says that it is one.
- A restore brought back tokens that had been revoked, or voided by `keys retire`, since the backup (P11). Found by hand, from the runbook. The member list now counts those revocations, and outlives the log.
- A write to a build during the reading before its start, to a part already read, went unseen, and the program started. That is inside P2's stated limit, so `check` excused it. Found in the history of `damage-before-a-wave.yaml`. A reading is now repeated if a file changed during it.
- A thief who kept ordering tokens through a rotation got some into the log just behind it, where the retirement did not void them (P11). The key was checked only before the log. Found by reading, and shown 3 times of 3 by `TestAThiefsOrderCannotSlipInBehindARotation`. The log now checks it again.
- A thief could get a made-up admin into the log with an order to rotate that was then refused. Nothing of that was in the audit, which the runbook says to read, and the key was renewed through every rotation (P11). Found by reading, and shown by `TestAThiefsKeyGetsIntoTheLogOnlyOnRecord`. It is now on record.
- With one region cut off from the leader's alone, its hosts waited longer and longer at each of their own relays, and kept going back to them from one that worked (P5). Found by `chaos --minutes 3.5 --seed 321 --chores refound,overrule,revoke,exclude,renew --drafts`. In `deaf-region.yaml` a rollback took 55 s and the next rollout failed. A host now leaves such a relay for another region, and gives those at home no time when it tries them again: 11.5 s.
- At 120,000 hosts, late permits made hosts ask again and change relay, and the leader fell behind its relays, until a sound build was rolled back at its deadline. Found by `swell --hosts 120000`. The waits now grow with a relay's hosts, and the leader skips overtaken summaries ([swell](swell.md)).
- Not the product's: the lab did not sync a wipe, so a power loss soon after undid it, and `chaos --minutes 4 --seed 7002 --chores all` took a rightly refused restore for one that was done. Wipes and old disks are now synced.
- A leader that was frozen with a rollback not yet durable showed it on waking, as inevitable, though the entry had been lost and the next leader had ended the rollout for another reason (P1). Found by `explore`, seeds 3020, 3995 and 5719. It now shows such an ending only within 2 s of an entry that a majority took from it, which is sooner than a term that has lost entries may speak.
- Not the product's: `check` did not know that a revoked store's copies stop counting, and held an earlier start against a build that was then not ready (P7). Found by `chaos --minutes 4 --seed 7112 --drafts --chores refound,overrule,revoke,exclude,renew`.
- Not the product's: `check` demanded that all 5,000 commits of `soak.yaml` be listed, though a service keeps 2,000 that have shipped (P9). Each must still be in a success in time.
- `where` forgot that a dropped commit had shipped if the branch had first been reset to it, because the reset queues the commit under a second record. Found when `commits.txtar` failed on a busy machine, where the builder polled between `git reset` and `git commit --amend`. Held by `rollout.TestADroppedCommitIsKnownToHaveShippedAlthoughItWasQueuedAgain`.
- With a round trip of 2.8 s between the relays and the leader, a host whose program had crashed changed relay every 2 s, lost every answer, took itself to be cut off, and started a withdrawn build (P5). Found by `explore`, in the first 64 seeds that ran the real failover. It now stays on its relay while it searches the others, and otherwise for 3 s ([one-simulator](one-simulator.md)).
- Not the product's: `check` took a stop-first program that had been stopped for its successor to be still healthy, because the next probe was waiting on the held socket and had not failed. It therefore denied P4's exception to a host that lost every controller just after the stop, and started its last good build 8 s later. Found by `chaos --minutes 6 --seed 342 --hosts-per-region 3 --canaries --chores all`. Such a host now counts as having nothing healthy once it has started nothing for 5 s after the stop.
- Not the product's: `check` held a canary run to an ending that came after a backup, although the restore had undone it (P1, P5). Found by `chaos --minutes 6 --hosts-per-region 3 --canaries --chores all`, seeds 332, 342 and 352. Such an ending is now judged with the time before the restore, as a rollout's is.
- Not the product's: `check` objected to the blame of a commit that crashed in two regions where its parent had served a whole bake (P10). A program of the lab shows only its latest fault, and this commit fixed one that was confined to the third region, which brought out an earlier crash. Found by seed 342 of the same command. Such a commit may now be named, but only if it fails on a canary on which its parent does not.
- A ship that came just after a host had joined the first stage went ahead of the leader's regrouping, and succeeded without counting or naming that host (P6). Found by `chaos --stages --minutes 2.5`. Starting a rollout by order now regroups the stages in the same entry.
- Not the product's: the planted bug `trim-the-canary-bake` was missed, because the wait for permits at the end of a run outlasted the scenario's bake of 2 s. It now has a scenario with a bake of 8 s.
- A commit that ran out of time was tried again and again, and the commits after it never were (P9). It crashed in a region where the stable build failed too, so it rightly got no verdict. The train lets old and new commits take turns, but did not count a retry of the newest failed commit as an old one's turn. Found by `chaos --minutes 6 --seed 321 --hosts-per-region 3 --chores all`, and held by `rollout.TestABuildThatKeepsRunningOutOfTimeDoesNotHoldUpItsFix`. No commit now goes twice in a row while a new one waits.
- Not the product's: a program answered a request that was sent 0.2 ms after its supervisor had been sent SIGKILL, and `check` took that for the host's recovery, so the outage that followed had no excuse (P3). Found by `chaos --minutes 6 --seed 311 --hosts-per-region 3 --chores all`. An answer within 0.25 s of the kill, from a process that is older than it, no longer ends the excuse.
- Not the product's: three hosts started a program with the `inherit` front, on a permit, just before every controller was wiped. It began to answer by itself 0.4 s after the restore had begun, and `check` took that for a switch under the restored goal (P4). No host had ordered a switch, and with `inherit` the start is the activation. Found by `chaos --minutes 6 --seed 352 --hosts-per-region 3 --canaries --chores all`. Such a first answer is now judged by the goal from before the restore, until the restore has returned. So is an activation that spans the start of a restore, which no era had judged.
- A soak ended early by as long as the success before it had taken to commit, because it counted from the time at which that was proposed (P4). Found by `explore`, seeds 875050119 and 875050305. It now counts from when the leader first saw the success, and makes up for a delay of up to a minute. Without that bound, each change of leader would start a soak of hours again.
- Not the product's: a review of three changes to `check` found a story for each that broke a promise and passed. They were a start with no possible permit before a restore, a return to a withdrawn build after a probe had timed out, and the blame of a commit whose parent fails everywhere. Each is now a test.
- A host switched to a build 0.4 s after its rollout had been overtaken (P4). The dry run that finds which permits must run out left out the commits that had shipped. Without them the new build looked like a mere trial build, so the dry run refused an order that the log then accepted, and nothing was waited for. Found by `explore`, seed 750101857, once in about 100,000 seeds. Every order that starts a rollout now has its dry run on all commits. Any other difference between that copy and the real state would be as dangerous, and nothing checks for one yet.
- Not the product's: the lab's `corrupt` fault ended a run when the disk was full and it picked a part of a file that had not been written. Found by `chaos --stages --seed 463`. It now passes over such bytes.
- A dry run shared its bars with the real state, so a rollback that was never committed could change the leader's record of who had proved a bar. Found by reading. The copy now has its own.
