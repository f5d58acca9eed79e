# The fixes in version 0.2.0

Each id in brackets is part of the name of a file in [bugs](bugs), which has the cause, the fix and its cost.

## How version 0.1.0 could have harmed you

**Lost data**

- A store deleted other people's files under `builds/` in its bucket, and so did `--fetch-base` in its folder. Two stores that shared a bucket kept only one copy. [A3]
- After a `restore`, the stores deleted every build that had been shipped since the backup, the running one included. [A2, C10]
- `backup` to a symbolic link or a pipe said "Saved", and the backup did not arrive. A state of over 1 GiB was saved, but could not be restored. **Check your backups.** [O14, C11]
- The `http` front could cut bytes out of an upload, while the client got a 200. [H10]
- A program that was stopped before it was ready was killed without its stop signal, and could lose writes. [H13]
- Purging the package deleted programs' home folders, and an absolute `run.data` under `/var/lib/fleetwave`. [X-purge, X10]
- Fleetwave could push over a person's commits on a proposed revert, and a revert could take out a commit without naming it. [O5, O6, X-lease]

**Wrong builds and wrong answers**

- A build could contain files of other commits, reverted ones included, or empty submodules and pointers of Git LFS. `ship` could take a file that was only half written. **Build what you run again.** [O1, O4, A10]
- An order that reused another's `--key` was reported as done, and was not carried out. That included `rollback`. [O2]
- A bad build could come back after a thaw, pass a gate after its revert, or be let in by a repeated approval. A host whose disk took no writes stayed on it. [J2, T7, T2, H2]
- With `front: inherit`, a build that failed every health check could succeed. [H1]
- A rollback in one stage could stop the service in every stage. [J1]
- A rollout that was shown as rolled back could turn into a success, and a build could be called ready with only one copy. [C1, A4]
- A sound commit could be reverted, and a sound build barred, because of an outage, a broken mirror or a host's own fault. [T4, T5, T17, T3, H4]
- A new secret was dropped for good if one host was away during its rollout. **See whether `status` lists a rejected change.** [J6]

**Security**

- Viewers, relays and webhooks could read a login in the address of a comparison's Prometheus, and backups had every login in the clear. **Change those passwords.** [S4]
- An empty list in the access file gave a role to more people, or for every service. **Read what `fleetwave access` shows.** [O8]
- A stolen token for hosts could forge a success, and get the secrets of other regions. Tokens of 0.1.0 keep their old rules, so **run `fleetwave token revoke`** after the upgrade, and make new ones. [S9]
- A restore with an old copy of a controller's identity folder undid revocations. **If you have done one, revoke those keys again.** [C10]
- One service's deployer could download another's build. Its builds could put bytes into another's, and its programs could reach or take another's ports. [S2, S15, S3]
- A stolen relay could get any build barred, and a relay or a viewer could run a controller out of memory. `publish` was not in the audit record. [S8, S1, S12, S5]

## What the fixes cost

- **Days with bad commits are slower.** In the lab the median commit takes 5 to 24% longer to reach the hosts, and the slowest 1% up to three times as long. [The measurements](measurements-at-0.2.0.md#what-the-fixes-since-010-cost) are beside those of 0.1.0.
- **Builds can be slower.** Each starts in a new checkout, so tools that go by the times of files, such as `make`, build everything again. [Keep caches in `$HOME`](../docs/SERVICE-FILE.md). [O1]
- **A bad build is rolled back later,** by about 3 s and one start, because hosts take a second look. One that shows its fault only under traffic, or only in a last wave, may get a second or third rollout before it is barred. [T3, T11, X71]
- **A service with comparisons can pause for five minutes,** new commits included, when a rollout stalls without a control soon after another has gone badly, or runs out of time in its last bake. A longer bake lengthens that, and so does a query's range of up to 15 minutes. [X71, X74, X145]
- **A `max` or a command is also tried with the stable build on both sides.** That delays a rollback by two such tries, or a minute if they hang. Unless the stable build passes, a bad build is barred only in its third rollout, over five minutes later, and not at all while the stable build fails even alone. After a bar, a query with a fixed range and no `$build` can hold the fix or the next bar up for that pause. [X71, X100, X147, X186]
- **A culprit is reverted later.** In the lab about 9% of them take over five minutes, where 5 to 7% did. [T4, T5, N5]
- With `traffic: judge`, a new page that has never worked on a host is not counted when it fails. [S16]
- After a rollback to a build that no longer starts, some hosts stop their healthy program and then serve nothing. [H14]
- With stores in only two regions, one that is away for 30 s holds up every new rollout, even of settings. Rollbacks do not wait. [F5]
- In a fleet of over eight relays, hosts that have heard no leader for a minute or two move between relays more often. With 120,000 hosts and 30 relays, that is about 9,600 handshakes a second until a leader is back. [X143]
- If a bare majority of controllers reboots just as a rollout ends, it waits for an absent controller or for `overrule`. [C1]
- A host hashes a build before each start, which takes about 0.8 s of processor time for each gigabyte. A store's background check now reads 100 MB/s from the disk itself. [A11, A13]
- A build of 1 GB or more is no longer read ahead of its wave, where damage by the disk could go unseen for five minutes. So every wave waits for that hashing. [W8]

The rest of this entry lists every change.

## Rollouts, stages and settings

- Deleting a service that has canaries no longer makes the leader write to the log for ever. Any step that is refused now backs off, and shows in `status`. [C5, J5]
- A relay's false report before the first wave can no longer leave a rollout without an ending. [J3]
- An inconsistent report, or excluding the only host that has failed, no longer crashes the leader. [J4]
- A verdict or a rollback in one stage no longer takes the running release from every stage when the same build and settings had gone out twice. [J1]
- A rollback that would return a later stage to an earlier success of the very same release is now refused, and says how to undo both. It used to be reported as done. [X41]
- A rejected secret or setting now leaves every stage, even if a later release went back to an older build. [J14]
- A later stage can be rolled back however many rollouts the first has had since. [J9]
- A commit no longer waits for every later stage to take the release before it, which could take longer than the promised 30 minutes. Once it has waited for a sixth of the deadline, the first stage has every other turn. [X80]
- A corrected file that is applied just before the verdict on the faulty one now gets its own try. [J8]
- A rejected version of a secret stays out when its variable is removed and added again. [J10]
- After "roll back, merge the fix, thaw", nothing older than the head of the branch ships, and so it is after an `abort`. Commits go on once a builder has read the branch since the thaw, usually within 10 s. A commit that may be the fix is never reverted for you. [J2, T1]
- `approve --commit` approves only the release that shipped that commit, and never a later one. `approve --build` no longer approves new settings on that build: use a plain `approve`. [T2]
- A gate holds back a release with a commit that has since been reverted or force-pushed away, or that is older than the fix after a rollback. `approve --build` overrules that. [T7]
- A gate holds back a build that has since failed on canaries, in a region where it has never passed. [N3]
- A failure during a change of leader restarts a soak like any other. [X-soak]
- A new leader gives no host its turn under `max_unavailable` until it knows which hosts are down. [X-turns]
- A silent host that is moved to another stage during a rollout no longer makes that rollout run out of time when it returns. [X-ignored]
- A culprit that was left to a person because of `max_reverts_per_hour` is no longer reverted an hour later. [X-limit]
- `where` calls a commit live only while the stable release has it, and `status` says when a build that was shipped by hand lacks the newest commit. [O7, J11, T9]
- `where` no longer counts hosts that run a commit's revert as running the commit, after a force push has dropped that revert. [T25]
- `where` says `canary`, and not `staged`, until a build with the commit has passed the canaries. [T28]
- `where --wait` no longer reports a failure for a commit that failed only under new settings which have yet to be judged. [T10]
- A new secret or setting whose rollout only stalls or runs out of time is tried again, and is no longer rejected. [J6, T6]
- A secret is not rejected because of bad files that alone use it, nor by a rollback to a release that has the same version. [X-innocent]
- The commit that cures an incident now ships even if a new setting or secret is waiting. [J13]
- Settings that are held for the next build no longer go out with a commit that has the running build's bytes. [T18]
- An early wave's bake starts again when its hosts die or fall silent, so that those which replace them get a whole one. [J12]
- Thousands of waiting commits in one service no longer hold up the leader for every other. [C7, J7]
- A host whose services' goals add up to more than 8 MiB is no longer cut off from all of them, and `apply` refuses settings that alone would be that large. [X-goals]
- Relays are no longer cut off from the leader if the goals of all services add up to more than 64 MiB, nor hosts from a service with many canaries and large settings. [X-goals]
- A bar holds however many follow it. The oldest of 10,000 used to be forgotten. [W20]

## Blame and reverts

- An outage of under five minutes bars nothing in the first rollouts of a service or a stage. A bad first build is rolled back as before, but as `stalled`, and is barred if it still fails five minutes later. [X50]
- Two builds that both stall in a later stage no longer take turns there every few seconds. [X50]
- A stranger's malformed requests no longer make other clients' requests connect to the program anew, which made a new build seem slow. [S16]
- A build that kills its supervisor is barred even if the second host is slower than the first to blame it. [X43]
- One stolen relay can no longer get a build barred by its word alone, though it still can with the help of a true outage or true crashes. A bar needs the hosts' own proofs, and without them the rollout ends as stalled. Nor can it pass an outage that slows every build off as a suspect's errors, and so get a sound commit reverted. [S8]
- A request that a host's programs have never served, such as a stranger's to an odd URL, no longer counts against a new build when it fails. [S16, T12]
- One outage of the traffic during a last wave no longer bars a sound build, if the deadline has room for a control. A verdict without a control still rolls the build back, which is then tried again beside one. A mild outage is seen even where requests are rare. [T11]
- Nor does one that fails a comparison with the past there, or breaks a limit such as `max` on the old hosts too: the rollout ends as stalled, and the build is tried again. [X71]
- A last wave is not compared with the time of a build that has just been barred, aborted or rolled back from a last wave, which let the next build with the same fault succeed. [X74, X145, X165]
- A query with a fixed range, such as `[5m]`, no longer bars a fix for what the build before it did on the same hosts. [X100]
- After an outage, hosts no longer fall back on a build with a reverted commit, and return to the stable build sooner. [T13]
- One short outage, or one crash on each of two hosts, no longer bars a sound build. Hosts take a second look first, so a build that cannot start is rolled back about 3 s and one start later. A `stop-first` build that crashes and then fails its restart is rolled back as stalled, and barred if it does so in the next rollout too. [T3]
- A second look gives no traffic to a build that lost it through a failure of the host, such as a reboot or a lost supervisor. After a reboot that includes a build that was still starting. If its restarts failed too, the rollout may end as stalled, and the same in the next rollout bars the build, even a sound one. A bad `stop-first` build that first fails after a reboot is barred only in that second rollout. [X124, X155, X156]
- A build that never gets ready is barred with a `start_timeout` of a minute or more too. With a first wave of one host its rollout used to end as stalled, and was tried again and again. That rollout now takes longer. Nor do hosts that gave up early cut short the second looks of the others. [X123, X151]
- A program that has run well since an outage is restarted a second after a crash, where the host used to wait up to 15 s. A host that lacks its fallback still waits. [X170]
- A host that cannot start the stable build for a reason of its own says that it cannot tell. It no longer gets a sound build barred, and the rollout ends as stalled. [H4]
- The search for a culprit no longer stops because a build that it needs has been forgotten: the build is kept, or made again. [J15]
- A culprit is not reverted until the branch, as it was at the conviction, has failed too. A fix that was merged during the trial used to be missed, and then reverted as well. [T5]
- A revert waits for the commits that touch a file of the culprit or name it. That includes those merged after the conviction. If one or two more bad commits have hidden such a fix, only those are reverted. [T5]
- A culprit is no longer reverted because its fix has so far passed only on canaries in another region, with or without a second culprit, or because a later commit has failed before the fix had a result. [T5]
- Nor is it reverted because one outage has failed its fix: a possible fix must fail twice, with a sound run in between. That can delay a revert by a bake and a failed run. [X135]
- If a commit fails on top of some that do not build, `status` and `where` give the whole range. An incident that a frozen service cannot see the end of is shown as one that may be over. [X31, T27]
- A trial on hosts convicts only against a parent that was built together with the suspect, and only if a later build of the suspect fails too. A mirror that spoils builds is now an incident, after which they are made again, and any number of culprits in a row are reverted. Upgrade the builders too: with those of 0.1.0, such a culprit is only named. None of this applies to builds from your own CI. [T4, T8]
- A trial keeps to a builder's `--jobs`, and two builds that get in each other's way convict nobody. [T19]
- The trial of a commit that has the bytes which a later stage runs now ends. [T22]
- A round of a trial does not count if the parent was started only after the suspect's last failure. [N5]
- Nor does it count if a new leader cannot tell which came first. The trial is held again, with the parent started first. [X-order]
- The suspect's hosts prove that order by their own clocks, so a late report does not disguise it. That includes a failure by traffic, a comparison looks only at the time since the parent was healthy, and a parent that is still being prepared has not started. Canaries of version 0.1.0 can prove no order, so a trial on them takes two more rounds. An unfair round can still count if a canary's agent, supervisor or relay is of that version. [X9]
- A culprit that fails before its parent's program is ready is now convicted: the parent gets a head start, so that the two become ready together. [X39]
- A new leader no longer counts a round of a trial in which the parent may have become ready only after the suspect had crashed. It asks the hosts to prove the order. While the leader changes in every trial, a culprit that does crash first is not convicted. [X95, X96]
- Old failures of the stable build no longer make an incident of a verdict after a change of leader, or on hosts that were silent when the build first started. [X81, X115]
- An outage just after a verdict is an incident on hosts that have already counted 20 failures of the stable build too, once they are back on it. [X150, X181]
- A slow moment on one canary neither fails a suspect nor makes an incident of its trial. [X6]
- A slow moment on one host no longer confirms the failed requests of another, which could get a sound build barred. That holds for hosts of version 0.1.0 too. [X30]
- While one culprit is on its way out, a commit that mends a broken build is no longer blamed for a second fault of the commit that broke it. [X-between]
- A commit that is bad in several regions, and passed in others, is no longer taken for an outage. [T26]
- With your own CI, a commit that a force push brings back keeps its build, and ships again by itself. [T16]
- `where` says that a commit has been reverted even if it came onto the branch inside a merge. [T23]
- A commit counts as reverted only if nothing of it is left under `source.paths`. Another team's partial revert used to get the next sound commit blamed. [T17]
- A frozen service notices the end of an outage, by trying its stable build. [T27]
- A build that fails its requests no longer passes its canaries because the stable one fails too. That is now an incident. [T15]
- Broken canaries no longer hold the train up for good: a counted host shows that there is no outage. [T14]
- Without canaries, and with `on_culprit: wait`, `status` and `where` show which commits may be a second culprit once a person has reverted the first. [T20]
- A second culprit has its trial while the first is still on its way out, and a quarter of the canaries are kept free while there is a suspect. [J15, T5, N5]
- Without canaries, `status` asks for a fix as soon as the newest commit has failed on top of a fault, whether or not a culprit has been named. It used to wait until every commit in between had failed too. [X-doomed]

## Controllers

- The alert `FleetwaveRolledBack` no longer misses a rollback just before or after an election. It uses the new metric `recent_rollouts`, so copy `deploy/alerts.yml` again. [X42]
- `overrule` is no longer forgotten if the other controllers of a bare majority are overruled more than four seconds later. [X-lapse]
- A rollout that was shown as rolled back can no longer turn into a success when its first leader returns. [C1]
- The cause of a rollback that was shown no longer changes when a disk is lost, and no bar is shown that could be lost. [X1]
- A rollout ends by its deadline even if the last store fails just as it is about to succeed, with one controller down. [C8]
- A bare majority of controllers that reaches no store takes a rollback, and tells the hosts of it. [F4]
- A controller whose process alone has restarted needs no store to vouch for it, and a wrong wall clock then ends no rollout. Nor does it after a reboot, if another controller has stayed up. [F9]
- `watch ROLLOUT` and `show ROLLOUT` give the ending that a bare majority with no store has given. [C9]
- Controllers whose disks take 0.3 s or more for a write can elect a leader. [X-slowvote]
- So can most whose disks take 2 to 4 s, after some minutes. [X20]
- After a restart of every controller, the time that they take to elect a leader and apply their log counts towards a rollout's deadline. [X40]
- Time that was lost with log entries no longer delays the ending of a rollout, unless no controller has stayed up and every store is lost just after vouching. [N1]
- A controller sets its log aside if the structure of a page is damaged, and no longer crashes at each start. [C12]
- A leader that has lost its relays or its stores makes way for a controller that reaches more of them. [F2]

## Backups, restores and keys

- `backup` writes through a symbolic link, where it used to replace the link. It refuses a pipe, a device and a link that leads nowhere. [O14]
- The stores can still save the log's mark after the 27th rotation of the keys, and a store that cannot save it says so in its log and in `doctor`. [C3]
- The member list no longer grows by 34 bytes with every host that leaves, is retired or enrols again. After 61,700 of those no leader could begin, and after 246,000 no host could connect. [C2, S11]
- A restore with an old copy of a controller's identity folder no longer undoes revocations, and controllers that start empty from such copies do not take the fleet over. [C10]
- After such a restore, hosts no longer ignore new goals if the fleet had been overruled or restored before. [C13]
- A restore undoes a change of labels in the relays and hosts too. [C6]
- An admin's key that has expired, or is from before a rotation, renews itself when it is used, even with no leader, so it can order a restore. So can a controller's identity folder. A node that was off for over a year comes back by itself. [C4, O18]
- The history of all services has a budget of 256 MiB, so it cannot outgrow what can be restored. `backup` fails rather than save a file that is too large, and `doctor` warns from half that size. [C11]

## Stores and builds

- A store deletes nothing in its bucket but its own builds, and neither does `--fetch-base` in its folder. A store refuses a bucket or a data folder that belongs to another store. [A3]
- After a restore, the stores keep the builds that were shipped since the backup, and `ship --build` can roll them out. Stores no longer delete builds for controllers that have started afresh. `status` and `doctor` name a stable build that no store has. [A2]
- A build no longer becomes ready on the last word of a store that is out of reach. [A4]
- A build stops being ready 30 s after the store of its second region is lost, and new rollouts of it wait. Rollbacks do not. [F5]
- `ship` and `publish` refuse a program that is still open for writing, or changes while it is being hashed, instead of shipping a part of it. [A10]
- Stores, and hosts with `--build-memory`, no longer keep a little memory for every build that they have ever had. [A6]
- Builds that were registered and never uploaded, as by a refused `ship`, no longer keep other builds from becoming ready. [A1]
- A store gets a build back from its own disk after a failed read, or once the base that it rests on has been repaired. [A8]
- A store's background check no longer falls ever further behind when builds come faster than 100 MB/s. [A5]
- The background checks of stores and of hosts read the disk, and not the page cache. [A13]
- A store logs and counts damage even if it is repaired at once. [A14]
- A build still reaches the second store if the first has refused a chunk for a moment, as when it was short of file descriptors. [A7]
- A store or a host no longer destroys a build's deltas after one failed read at its start. [X-head]
- A published build cannot be replaced by other bytes while the stores are only checking it after a restart, or cannot list their buckets. [X-lost, X21]
- An upload to a store whose disk hangs goes to another store after 15 s, and not 90 s. [X-stalled-upload]
- An abandoned upload no longer keeps its room on a store's disk, and a host cannot fill that disk by naming bases. [X-room]
- A store no longer shows a deployer whether another service's build has a certain chunk. [X-guess]
- `status` and `doctor` name a store whose bucket is failing. [X-bucket]

## Hosts

- A host that is frozen as it goes back to the earlier build keeps its healthy program until that one is ready. [X44]
- The hosts of a large fleet that is briefly without a leader do not keep moving between relays, which could overload those. [X47]
- A host that is looking for a relay with a leader tries every region, and up to about 60 relays, within the ten minutes of a rollback. With more than eight relays it therefore moves more often, once there has been no leader for a minute or two. [X90, X143]
- A host finds the only relay that has a leader even if that is much slower to connect to than the others. [X110]
- A host that has heard that a build is about to be withdrawn does not start it without a permit, however long failing leaders draw that out. [W15]
- A build that takes its hosts down stops in its first wave, and is barred. One power cut only starts the bake again, if the build starts afterwards. [H5, X5, X156]
- A host with a round trip of 3 to 5 s stays connected, and so obeys a rollback. [F10]
- On slow hosts, a bad build no longer gets its verdict late or never. [X-spare]
- A bad build that uses up its host, such as its threads or a lock, no longer blocks its own rollback: it is stopped first, and barred. Hosts take turns at stopping a healthy one, and the rest keep theirs once that has failed to help on two. [H14]
- In an outage of starts, a canary keeps a healthy program that has the build and the settings of a good release. [H14]
- A service's last healthy program is kept after a rollback to a build that no longer starts, unless it holds a lock or the threads of its host. [X3]
- A host that has nothing healthy, and can fetch neither the stable build nor its fallback, runs an older good build that it holds, as far back as the service's history goes. [W30]
- systemd replaces an installed agent that hangs after 15 s, and not after a minute, so a program that crashes meanwhile is restarted sooner. [W13]
- A host whose disk is read-only or hangs obeys a rollback, and restarts a program that crashes. Its agent can be restarted there. [H2, F3, X-frozen]
- On a full disk, a new service no longer keeps old builds from being removed. [H8]
- A kept build is checked by its SHA-256 before each start, and no longer by a CRC. That takes more processor time. [A11]
- With `--build-memory`, damage to one build no longer takes both of a host's good builds after a reboot without a network. With the shorter chains below, such a host should write about four times as much as before. [A12]
- A host that cannot execute a new agent keeps the old one running, and says why. Hand-overs that fail are tried ever less often. [H15]
- An agent that is withdrawn while the disk is full does not start again at the next reboot. [H20]
- A fleet's first `upgrade` is refused at once if too many hosts are silent, and names them. [H7]
- Several runs of a fleet's first `upgrade` with one `--key` make one upgrade. [X-firstupgrade]
- A host that boots asks first whether its agent has been withdrawn, for up to 5 s. This needs the package of this version on the host. [F8]
- A host that is frozen just as it starts a new agent does not run it after its permit has ended. This too needs the package. [W19]
- A new agent must show that it can run a program before it counts as healthy. After its rollback, the supervisors that it started are replaced once their clients have left, or if a program fails under them. [H6]
- With `--build-memory`, a host keeps a shorter chain of deltas, and so writes more to its disk. A large build keeps a shorter one still, and a rebooted host waits for its permit while it decodes them. A slow host that is cut off no longer loses its first start. [H16]
- An outage just after a new agent has started puts its trial off, and no longer gets it barred. If the agent before is of 0.1.0, that holds only for the first outage in a rollout. [W37, X70]

## Programs and their fronts

- The `http` front passes an upload whole when the program answers before reading it, and passes on the request's trailers. [H10]
- The `http` and `tcp` fronts no longer fail a connection of which one side has finished sending. [H19]
- With `front: inherit`, a health check that could not be made no longer counts as passed. [H1]
- A program that is stopped before it is ready gets its stop signal and its drain. [H13]
- With `front: inherit`, a program that shuts its socket down no longer kills it for all later programs. [H12]
- A check or a start that fails because the host is short of processes or file descriptors does not count against the build. [H18, F7]
- A program can have more clients than the host has ephemeral ports, and stays healthy. [H11]
- A supervisor that has run out of file descriptors still gives a program its stop signal, its drain and its kill, and does not take its socket for a stranger's. [H11]
- A program that dies while its supervisor is being replaced leaves no process behind. [H3]
- A health check may take as long as its `timeout` allows. [H21]
- `listen` can move to another address with the same port. [H9]
- When a `listen` address changes, the clients that are connected to the old one are still served. Behind `http` they have the time of a `drain` to send one more request. With `front: inherit`, some can still be lost. [X99, X111, X141, X142]
- A supervisor that adopts a program closes the addresses of the programs that died with its predecessor, and keeps no socket that clients cannot reach. [X140, X175]
- The serving program and its sockets outlive a supervisor that is killed, and two such deaths no longer bar a sound build. [H3, F6]
- A program that hides its open files is replaced after its supervisor's death, since it would hang on an output that nobody reads. One behind the `inherit` front keeps getting its clients while it is adopted. [H6]
- A release that spells `run.listen` another way, such as `localhost:80` for `127.0.0.1:80`, no longer takes the clients from the serving program if either has the `inherit` front. [X-spelling]
- A host no longer reports its program as healthy between the death of a supervisor and the start of the next, which could let a short bake pass. [X46]
- A build that makes its supervisor exit no longer reaches a further host when that exit is slow. [H3]
- On a busy host, stopping what a killed supervisor has left is far less likely to hit a process that has just been given the same number. [H3]
- An agent whose data folder has been emptied finds and replaces the programs that were running. One that is given another `--data` drains them first. [H17]
- A `listen` address with a host's name no longer holds up the service's supervisor while the name server is silent. [X-lookup]
- A service that leaves a host while that is off gives up its claim on its ports there. [X-claim]
- The package drains the programs at a shutdown or a removal wherever `--data` is. [H22]
- With `front: inherit`, each program has a socket of its own, and gets clients only from its switch, so none begins to serve after a rollback. Without `health.http` it is checked by an empty connection, as behind `tcp`. **On a host without root or Linux 5.14, its clients now come through the `tcp` front, and so from an address of the host.** [W18]
- A change of `run.data`'s owner that stopped half way is undone when the former user's program starts again. [X-handover]
- An image's `STOPSIGNAL` may be a number or a real-time signal. [X-stopsignal]
- A crash on a busy host, or one with a slow disk, is reported with the program's last words. [X-lastwords]
- An upload of HTTP/1 that a program refuses by hanging up at once is not counted as its failure. [X-oversized]
- Purging the package deletes only the files that Fleetwave makes, so it keeps programs' home folders, `run.data` in all but [one rare case](../test/knownbugs), and your own files in `/etc/fleetwave`, keys included. On a machine that was a host, a store or a builder under 0.1.0 it also keeps builds' files and a builder's checkouts, and says so. [X-purge, X10]
- A host refuses an absolute `run.data` where a running role deletes what it does not need, such as in the agent's `agents` or a builder's `services`. [X10]

## Builders and the command line

- Every build starts in a new checkout, so no file of one commit gets into the build of another. Git settings in `$HOME` do not apply to it. Files that `.gitignore` names are no longer kept: [keep caches in `$HOME`](../docs/SERVICE-FILE.md). [O1]
- An order that reuses the `--key` of a different order is refused with exit code 4. It used to be reported as done, and not carried out. Give each order of a pipeline its own key. [O2]
- A backlog of large merges, or a commit with a huge message, no longer stops a branch. If the controllers refuse a builder's commits, `status` and `doctor` say so. A queue that is full still takes the fix that it is waiting for. [O21, S7]
- A commit that git cannot check out fails, is named and can be reverted. A builder that keeps letting a commit go shows in `where`, `status` and `doctor`, and goes on with other services. [O4, S6, T21]
- `fleetwave dev` avoids the addresses at which a fleet that was killed has left programs running. [X-leftovers]
- **A build now fails if it reads or ships an empty submodule or a pointer of Git LFS** where `source.paths` covers. [Fetch or exclude them](../docs/SERVICE-FILE.md). [O4]
- A revert whose fetch or push keeps failing shows in `where`, `status` and `doctor`. [X-unreverted]
- **`drain` fails if no agent has used its `--data` folder**, and writes nothing there. Give it `--if-used` where there may have been no agent. [X-drain]
- A command whose answer cannot be written exits with 1, or with 5 if it has given an order. `publish --wait` does not exit with 1 once it has published. [X-exit]
- A `restore` that is cut short after it has written the backup exits with 5, not 4, and stays in the audit record. [X-exit]
- `status` and `where` name the canaries that cannot start a commit's build, as when their port is taken. [X-blocked]
- `where` says what keeps the builders from seeing a commit that it cannot find. [O21]
- `where --wait` fails at once for a `--service` that does not exist. `token create --hosts 0`, and a mistyped word after `help` or `completion`, exit with 2. `hosts label` prints the labels that result. [X-typo]
- A fetch that makes no progress for 30 seconds is given up, and its commit goes to another builder. [O3]
- A builder syncs what it fetches, and replaces a damaged mirror whichever work finds the damage. [O10]
- A force push drops only the commits that it takes off the branch. [O16, T24]
- Repositories with SHA-256 ids can be followed. [O15]
- `watch` after `apply` or `secret set` follows the rollout of the new settings, and not the one that was running. With the `--revision` that they print, it does so even if it starts late. [O9]
- `apply` refuses a `hosts` section that stops a service on most of its hosts, unless it is given `--allow-stop`. `plan` says how many hosts leave and join, and a service without hosts is a problem in `status` and `doctor`. [O19]
- `plan` and `apply` announce no rollout of a rejected secret, and say when settings wait for a thaw. [O20]
- `login` replaces only a session of the same fleet, and overwrites no other credentials. [O17]
- A builder refuses the data folder of an agent or of another builder, a store that of an agent, and an agent that of a builder or a store. [O11]
- A service file with Windows line endings or a byte order mark is read correctly. A tab that would be dropped from a value is refused, and so is a comment inside an unquoted value of several lines. [O12]
- `controllers promote --replacing` checks the old name first, and never exits with 4 after it has given the vote. `publish`, `access apply` and `leave` do not exit with 1 after their order was sent. [O13]
- A token that has lost sight of a Gitea repository, or of its pull requests, no longer makes an open pull request count as closed. [X-gitea]
- Fleetwave never pushes over a person's work on a proposed revert, and keeps a branch with such work when it closes the pull request. [O5]
- A revert names every commit whose work it takes out, including one that somebody had reverted in part. [O6]
- A revert does not overwrite a newer push where git's hooks are turned off on the builder. [X-lease]

## Security

- `doctor` names builders that do not keep services' builds apart, such as those without `--build-user`. [S15]
- A stolen relay can no longer fill a controller's memory by made-up hosts or by connecting again and again, nor a viewer a follower's by not reading its statuses. [S1, S12]
- A commit outside a service's `paths` can no longer pass for the revert of its culprit by copying Fleetwave's message or a proposal's title. [X-mimic]
- Hosts that leave, and viewers, deployers, relays and stores that enrol, no longer push orders out of the audit record. [X-churn]
- In a backup, webhooks' addresses and every address with a login are encrypted. Backups of 0.1.0 can still be restored, and have them in the clear. [S4]
- A program with `front: inherit` can no longer take other services' ports. This holds for sockets that a supervisor of this version has opened. [S3]
- A program cannot connect over loopback to a port that Fleetwave has chosen for another service. Give such a port a `listen` or a fixed `port` if other services use it. [S15]
- With `--build-user`, each build has a network of its own, so one service's build cannot answer another's on loopback. **Install `passt` on builders** for that. A build reaches a server on the builder itself only at `127.0.0.1` or `::1`, and over TCP unless it is the resolver. [S15]
- **A token for hosts has a number of hosts:** 198 at a time by default, once the fleet has had a success. For more, give `token create --hosts N`. A token with `--label` enrols no host that would get a secret by a region, rack or name which the token leaves open. Tokens that exist work as before. Hosts' enrolments are in `fleetwave audit`. [S9]
- One token, even of 0.1.0, has at most 32 relays or stores at a time, and adds at most 16 MiB of names to the controllers' state, or 64 MiB and more of hosts. A thief could enrol names until a controller ran out of memory. [S12]
- Quotas are kept for each name, and cover answers that are not read. A viewer could run a controller or a host out of memory. [S12]
- The calls of all viewers and deployers share 128 MB of each node's memory, which is enough for about 1,600 connections with a call open. Beyond that a heavy or an old connection is closed, and its client calls again. [S12]
- A stranger can no longer keep people from signing in to the shared dashboard. [S10]
- `publish`, and every other order that changes anything, is in `fleetwave audit`. No new node can take the name "train". [S5]
- `where` says who published a commit's build. [S5]
- A login in the address of a comparison's Prometheus is hidden from viewers, relays and webhooks. Version 0.1.0 showed it to them, so change it. [S4]
- An access file with an empty `users`, `groups`, `claims` or `services` is refused. It used to give the role to more people, or for every service, so check what `fleetwave access` shows. Anchors are refused there too, as is a service file's `hosts:` with nothing under it. [O8]
- A deployer of one service can no longer read another service's build by knowing its id. A [gap](../test/knownbugs) is left. If a limited role uses the command of 0.1.0, and another team registers the same bytes during its upload, it has to ship them again with a current one. [S2]
- A deployer of one service can no longer take all of a store's places for uploads or downloads. [S14]
- One stolen host can no longer stop the store of its region from fetching builds. [A9]
- A commit is taken for Fleetwave's proposed revert only if that very commit has nothing but the revert. [S13]
