# The fixes in version 0.4.0

This is the list with which that version was released. Later versions have changed some of these rules, and the manual has those that hold today.
[bugs](bugs) has the causes.

**Programs and their data**

- A host no longer starts a program on an empty `run.data` after an unmounted disk, an emptied or replaced `--data`, or a new `--volumes`. It finds the folder, or refuses before it stops anything.
- Services' users and homes outlive `--data`. Homes move beside `--identity`, and data folders that 0.2.0 made move out at the next start with no program running. Between two disks only a home of up to 256 MiB moves. A host starts no program whose home had files and has gone missing.
- The home of a `run.user` counts as data, and so does a link in a home to files that were moved. A change of user does not leave a home's files behind. Files that root restores into a data folder are handed over.
- A host that is set up anew gives no service another's home. If `--identity` and `--data` are both mounts, homes go under `--volumes`.
- An earlier agent that is rolled out again is on trial, so that no reboot starts it after its rollback.
- A `start-first` that is held, rolled back, or dropped by a file that a restore has lost no longer lets two programs share a home.
- A `stop-first` host that has stayed on its fallback tries the stable build again after some hours.
- After a rollback, a host that had only fetched the bad build no longer answers "not modified" for its files.
- A program that has run since 0.3.0 can save to its home after `--data` was emptied. A supervisor is not replaced while its disk hangs, which stopped all of its clients.
- An installed agent of 0.3.0 that returns after an emptied `--data`, or that is new, upgrades itself before it starts any program. It would have started them on empty folders.
- A change of `run.user`, or of an image's user, hands over all of a service's files, also in an absolute `run.data`.
- An agent or a store starts again after its `--data` was emptied while it ran.
- A program has the whole of `drain` after its stop signal, and a new `drain` counts in the rollout that brings it. Under `stop-first`, clients put off the signal for 15 s at most, and are reset after 30 s. Streams of the `http` front have up to two and four minutes, and its requests four.
- All of a container's processes get the stop signal once, and their drain, also behind a shell and after a crash. A crash is seen at once, even if helpers are left.
- `fleetwave drain`, a shutdown and an agent with a new `--data` no longer give up on a saving program after ten minutes. A repeated `drain` sends no second signal.
- A rollback of a service with data and no `run.replace`, and a switch of one that keeps files in its home, no longer run two programs on those files.
- A program with files in its home is not killed while it saves, and its successor sees a first write that comes while it starts. A supervisor of an earlier version is replaced before it would stop a program with data.
- Quick rollouts cut no request or job within its `drain`, unless the file states `max_draining`. They wait for room instead.
- A cut answer ends in a reset for HTTP/1.0 clients, on upgraded connections, and when the supervisor of a `tcp` front dies.
- A release that has succeeded is not stopped for a health check that redirects, also to a login page. Checks keep cookies across redirects.
- A link that changes between builds is not answered "not modified", and the `kernel` front opens again at once after a drain.
- A supervisor that is replaced finishes its last requests beside its successor. It is not killed for a bad build, or for a switch that comes during its hand-over.
- `status` and `doctor` name a deleted service whose program has not exited. A file that states `drain` ends such a wait without a rollout, also on a host that has left the service.
- An upgraded agent notices that an absolute `run.data` is missing.
- The `http` front keeps a named port's connections alive, repeats an HTTP/2 request that the program has not taken, passes on the start of an answer at once, and drops `X_Forwarded_For`.
- `$PORT` and `$DATA` are no longer filled into an image's own variables: state those in `run.env`. An image with a `USER` can open `/dev/stdout`. A host with a new key still notices a missing `run.data`.
- A host that is enrolled under a new name stops its former programs, and one with a new identity folder keeps its homes. If a service has come to have two homes or data folders with files, its host refuses to choose.
- A stated `stop_signal: SIGTERM` outranks an image's own, once the file has been applied again.
- A host whose certificate has old labels is not dismissed by them, follows rollbacks, and gets its new service's build at once.
- No service reaches another's `$PORT` at the host's own address, or after a supervisor was replaced. A `listen` port stays guarded after an aborted change.
- The `tcp` front passes on resets and early answers, and the `http` front the bytes that follow an Upgrade request.
- No program can take its agent's port after `--data` was emptied, or if the agent has no `--listen`. One missed start no longer stops a serving program.
- After `--data` is emptied under an agent, its secrets are saved again, and services stay apart in ports and builds.
- A host that was off through a rotation of the keys no longer starts an agent that was rolled back meanwhile.
- A launcher starts no agent that was withdrawn while it hung, or whose service was deleted. One kill or pause on each of two hosts no longer bars a sound agent.

**Controllers and restores**

- A slow wall clock, a retired store, two emptied controllers of five, or a `ship` just after the last store was lost can no longer change an ending or lose a confirmed decision. A bare majority that reboots together now rolls back its running rollouts.
- An `overrule` of a leader ends with its outage. Restarting controllers gives no time back to a rollout or a token.
- A rollback reaches hosts without a store, whatever order follows it and whoever leads. A hung disk on a host or a relay does not hold it up.
- A host that enrols again is refused if its flags would undo `hosts label`.
- Controllers do not wait for a revoked store, and one that cannot be called forces one election only. An unconfirmed `delete` removes no builds. A removed controller restores no backup.
- A rollback reaches the hosts of a relay that is cut off from the leader alone. A leader that cannot call the stores makes way for one that can.
- A host whose clock is a year wrong, or whose relays were replaced while it was off, no longer starts a barred build. A node that moves while there is no leader is found.
- `restore` is refused while the silent controllers may still be running the fleet, and from an admin that the controller cannot check. It brings a leader although a store is away.
- A host that enrolled after the backup is on record again after a restore, and can be revoked.
- Tokens for operators end with their maker's key, and `hosts revoke` ends all that it made. A revoked server no longer holds up `keys retire`.
- A host or store that enrolled again after the backup keeps its new key through a restore. Enrolling again cannot take a build past a gate.
- Empty controllers with their first identity folders confirm no `apply`, and overwrite no backup.
- Two controllers of five that return with old disks wait for the fifth, or for a store.
- A supervisor that finishes its last requests no longer keeps its agent waiting. A restarted relay denies no service that it has yet to hear of. `keys retire` and `keep` notice a forgotten service even if the relays have restarted.
- A new leader without stores can remove the dead one. A service that was deleted after the backup no longer holds up `keys retire`.
- `keep` takes a rollout over with its own bake and waves, and pauses it if its comparisons or their baseline are lost. If lost ones are applied only after `keep`, it cannot be resumed. The turns of a rollback go on. A freeze that is not durable withholds no permit.
- `keep` adopts a file whose secrets are newer than the backup. A host that returns during a rollout keeps its newer labels, and one that has missed a rotation is counted and named until it enrols again.
- A file or a secret that is given between a restore and `keep` counts as newer than what hosts have. Relays put a forgotten host on record even if its agent never calls a controller.
- A host whose disk hangs leaves an agent that has been rolled back, once this version is the installed one.
- Controllers whose clocks are a year fast no longer shut operators out.
- A single controller with an old disk and a slow clock no longer changes an ending. If it reboots together with its stores, its running rollouts are rolled back.
- A single controller returns from a power cut at the end of a rollout. A bare majority that reboots keeps its running rollouts, if two stores have stayed up.
- Controllers notice from a store's mark, or a relay's goal, that most of their disks were old. Those whose writes take up to 20 s, or whose clocks are a year fast, elect a leader.
- A bare majority without stores takes `abort` after any other order, and `status` says when it has stood still. The voters change only once their last change is durable.
- Tokens age rightly while every controller is down, if two stores stay up.
- Controllers that take seconds to answer each other elect a leader. Full disks on many hosts no longer get their relay disconnected.
- The upgrade from 0.2.0 refuses a log that is a link or a mount point, and leaves it as it was.
- A connected majority elects a leader during and after a change of controllers.
- A restore, or an overrule of a waiting controller, ends every token. A reboot, a stale relay, `apply`, `keys rotate` and `hosts exclude` no longer change what hosts run after one.
- `keep` is refused while the nodes that may have a newer goal are silent. It gives a rollout that was running in the backup the ending that the hosts' goal shows.
- A restore keeps a host that returned from retirement, and labels that were given after a rollout in the backup. Neither the former keys nor the last store of a forgotten service can be retired.

**Rollouts, rollbacks and approvals**

- A host whose identity several machines use counts as missing from a success. A rollout that needs it waits for `hosts exclude`.
- An early wave passes only once its hosts have proved that they were healthy to the end of its bake. A program that has lost its supervisor serves no bake, and a host that cannot check its program excuses no bad build.
- Two rollbacks or approvals that were meant for one release no longer hit a second one, such as the fix. An order that could mean two things is refused, with the command for each. `approve` has `--rollout`.
- Neither a rollback nor a host's fallback returns to a former data folder, or with its build to a former user or port.
- A rollback that would leave a stage on the undone code is refused. `leave` outlasts an election.
- One sick canary no longer convicts a commit, and no round frees a commit without trying it where it failed. A freed commit that conflicts on its return no longer keeps the others out.
- `ignore_silent` no longer opens a gate to a build in whose soak hosts fell silent.
- Every withdrawn build is barred, and undoing a setting never bars the build that it was made on. New secrets or settings no longer use up the fallback.
- `thaw` no longer sends a rolled-back commit out again unasked, or ends a colleague's freeze unseen. A second freeze or pause keeps the first reason.
- `hosts label` refuses to move a host to a later stage while a rollout counts it. A rollback of the first `upgrade` no longer blocks later ones.
- `rollback` and `abort` outlast an election to say that they have frozen the service, or say that they could not find out.
- `ship` orders its rollout once a store has the build. An upload that fails or is interrupted exits with 4, leaves no rollout, ends no other and rejects no settings. A build that no store has is refused, and one that stores cannot copy is sent to both regions.
- `rollback` is refused if hosts have served with the running rollout's new `run.data`. No host can be moved to a stage that has its former `run.data`.
- An approved release gives way at a full gate only to a later approved one. A proposed revert that comes to be refused is closed, and removing `source` ends the forge's pending statuses. A service that is deleted in a rollout can be applied and shipped again at once.
- `commit.reverted` follows any revert of a held commit, and its id names the service. `queue_age_seconds` includes held commits, and the dashboard does not call one at a gate shipped. `plan` names limits as the file does.
- A `ship` is refused if another ship, a rollback, an abort, a freeze or a pause came during its upload. A button beside a problem on the dashboard cannot end a later pause or freeze.
- A `--key` covers the build too. A repeat gets the first answer, also from another operator or after a rotation of keys, and a forgotten key never makes the same token again. A command that has changed something never exits with 4, and 5 always comes with the key.
- Two `limits set`, `upgrade` or `context add` at once no longer undo each other. A host that is included again counts in the running rollout, `leave` fails on a revoked host, and a slow bucket no longer fails an upload.

**Settings, secrets and `keep`**

- `keep` brings back a freeze, a pause and an abort, adopts a first `upgrade`, and leaves newer hosts in their stages. Until then no secret is dropped.
- After a restore no order returns to a former `run.data` or to a build that nobody has, and a rollback that may be meant for a setting bars no build.
- A build that is withdrawn with earlier settings is barred. An abort before a new build's first wave rejects no settings. A value that is replaced during its soak stays at its gate, and a release at a gate keeps its secrets.
- `where` is right about commits that a restore or a dropped commit's build has left on hosts. `--wait` exits with 3 for a held culprit, and waits for the repository's other branches to be read.
- A new `build` or `verify` also counts for commits that were built and wait. `--enrol-only` refuses another fleet's token.
- `keep` keeps the backup's earlier releases and held changes, lets a running rollout go on, brings back the bars of verdicts, and sends out nothing that was rolled back. Files and secrets from after the restore take effect.
- `keep` moves no host into another stage, and the file that it asks for can be applied. `keys retire` waits for it. Meanwhile no connected host starts a build that the backup bars.
- A held secret with which hosts were healthy outlasts a verdict, and a rollback while a host is silent. A later stage's verdict on a build leaves the first its user and addresses.
- `ship` of the stable build leaves held settings held. A `ship` undoes no order that came while it hashed its files. Long names of services work in `apply` and `keep`.
- A release stays at its gate if the first stage has gone back from it, or if it was aborted and a newer one follows. One that is shipped with `--despite-freeze` goes on through the stages.
- A service is frozen if a paused rollout runs out of time, if a rolled-back stage would get a release that it had passed over, or if a restore has lost a hold. `resume` needs `--all` after several operators' pauses.
- These are refused: a token's `"services": []` or `"ttlMs": 0` in JSON, a relative `source.repository` without `./`, and an access file in which a second provider of people becomes the first.
- A fallback has the present secrets, and hosts keep the secrets of a last wave that an operator rolls back. A new secret never reaches hosts that the newest file keeps it from.
- Settings that were rolled back no longer return by themselves, and `--hold` no longer swallows an earlier change that was about to roll out.
- A secret that fails in a later stage is rejected. `secret delete` keeps what an offered release needs. A variable loses a secret's final CR LF whole.
- `apply` notices an older copy of a file value by value, also within `stages`, `health` and lists.
- A secret is hidden in a program's output also when it is percent-encoded, in hex or in base64.
- `watch --revision` follows that very change, through all of its tries.
- `secret set` no longer cuts a pasted value, and `ship ../out` follows links as other programs do. Viewers no longer see a password with a slash, or a secret that another language has quoted.

**Commits**

- A revert that a forge's Revert button made counts as one.
- However long one outage lasts, it bars no first build of a service, none whose one wave fills the deadline, and none that fails a new command or a limit without data of the stable build. Such builds are tried again, at last every 20 minutes. An outage bars no agent that follows one of 0.1.0.
- No build is compared with the time of one that was rolled back after its success.
- Two sick canaries get no commit named. Commits that work only together are not reverted for an outage, or for a bad commit among them. A revert waits for no round that can show nothing.
- With builds of minutes, bad commits hold the others up far less. On a busy branch canaries now run probes, and after a late failure they run longer. A build that gets ready nowhere makes way for a later commit after ten minutes.
- A commit goes no further while a force push may have dropped it. A hold covers a build that is still being uploaded, and takes no reworded live commit off the hosts.
- Under `ignore_silent`, a build is not tried again without the hosts that fell silent in its early waves.
- `if_missing: pass` covers no command that was killed or could not start, and no missing data after a bad result that an earlier leader saw.
- A builder whose disk hangs lets its commits go after a minute. A build fails if it rewrites a pointer of Git LFS, or if its output has an unfetched submodule as an empty folder.
- `status` and `doctor` name an entry of `paths` that the branch lacks, when a commit is ignored.
- When `in_order` changes, it covers all the commits that are waiting.
- Needs and reverts are followed into large merges. `paths` no longer keeps a commit from shipping because of a submodule or a hold. A commit can be held after `ship --build` has gone back before it.
- `thaw` asks for a mend after a later stage's verdict too, and takes no reworded commit for one. A train does not depart past a `free`, a secret or a label that is being written. No dependant passes a gate without its reverted need.
- A git replica that lags no longer takes hosts back to older code or brings a dropped commit back, and no commit sets out while a force push is in doubt.
- A hold lasts through force pushes, and passes to a commit that merges, rebases, amends or squashes the held one. Equal bytes no longer end it, and `ship --build` refuses a build with a held commit, or an unreported one that leaves a commit out.
- A commit whose revert has been seen does not set out, and one that is landed again keeps its change.
- A build or a look at the branch that is under way when `apply` changes the source no longer counts. That takes the new builder. Nor does an old build in which a freed commit would return.
- A commit from before a thaw that fails to build gets its trial.
- `hold` is refused between a restore and `keep`.
- A rollout that waits for data says if the file has other comparisons by now. A query by `$build` no longer compares new settings with themselves.
- A failure that CI reports after its commit has shipped blames nobody. `publish` exits with 4, and not 0, for an ignored commit on top of one that has failed.
- A last wave is compared with the right moment even if the controllers' clocks differ from Prometheus's.
- `where` says if a revert waits for an earlier commit that is held.
- A force push that rewrites live commits no longer takes hosts through the older ones.
- Hosts do not fall back to a commit that a force push has dropped.
- Hosts do not fall back to a reverted commit that came in a merge.
- A waiting commit that goes out by `ship --build` is live, and the train does not go back behind it.
- `Depends-On` counts anywhere in a message, beyond 50 ids, and through ignored commits. A commit that needs a reverted one waits for `fleetwave free`, and a proposed revert takes dependants with it.
- `free` overrules `Depends-On` only when that is what holds the commit, and a rollback does not forget the trailer.
- Changing a service's branch or repository, or removing its `source`, drops the commits that were waiting.
- Gates know of a revert with a short id, of a second revert, and of one that a release leaves out. Idle canaries get no reverted commit.
- After a rollback and a thaw, `hold` of what may be the fix needs a freeze first.
- A commit of a held merge can be reverted and landed again, and the first known commit can be held.
- A merged branch that made the same edit as a held commit waits for it, and no longer ships without the edit.

**Builds**

- Scripts can use `jobs`, `PIPESTATUS`, exported functions and an `ERR` trap. A failure counts before `exec`, and so does a job that a subshell leaves behind. `echo` leaves backslashes alone, unless the script has escapes for it.
- An `output` that links to a file ships under the link's name. A build that may have copied an LFS pointer fails, and is not tried for ever.
- A failure counts before a `grep` that is a condition, in `if [ -n "$(lint)" ]`, and in a job beside one that is killed. `test -z "$(grep ...)"` passes if grep finds nothing.
- `source.build` and `source.verify` fail if any of their commands does: also in a pipeline that the script checks, a function, `$(...)` or a background job.
- A build's retry loop, as with `fetch && break`, fails only if its last try does.
- A build fails if its output has a link into the checkout, or if `verify` changes a file. `verify` sees a virtualenv as it was built, and a moved one keeps its docstrings, editable installs and `activate`.
- A check that crashes before `| grep` or `|| die` fails the build, and so does a failed job before `exit 0`. `publish --failed` for a tip outside `paths` is refused if it may mean an earlier commit.

**Input, access and reports**

- A success names the hosts that were excluded, and gives the share with them counted.
- Webhooks outlive `delete`, follow a corrected address, say at each try what they said at first, and wait for a day. Keys of orders last a week.
- `audit` can list all that is kept, and says when it has not. `ListAudit` has pages.
- A freeze turns off the auto-merge of a proposed revert. `delete` closes it, and ends the statuses that were pending. A GitLab status follows its description.
- Ctrl-C during `secret set` stores nothing. Two logins at once leave a session that works. A role for one service can name its rollouts. `doctor` renews its certificate, and `hosts --json` lists every host unless it has a `--limit`.
- `deploy/ci-ship.sh` and a repeated `leave` no longer say "refused" of an order that may have been carried out. `apply` checks the secrets of comparisons before its first service, and a null is refused inside `SetLimits` too.
- `fleetwave-join` fails if it would keep credentials that are revoked, of another controller, or for another region or rack than a token was given for.
- `apply` names changes by the file's keys, `logs program --failing` finds the canaries of a run that has just failed, and `history` and `commits` say when their lists are cut. `status` asks for no fix that has been merged, and is not "held up" by a culprit that is left out.
- No report takes a rollback for done while a host serves the bad build. `status`, `doctor`, `where`, `hosts` and the dashboard name those hosts, in any stage, and `health.healthy` leaves them out. So it does hosts on a release that is not on record.
- `where` calls a barred attempt at a fix `failed`, counts the hosts of dropped commits, and with `--wait` follows a culprit that is rolling out with its fix.
- `queue_commits` includes commits at a gate, and `merge_to_live_seconds` includes commits that were held.
- The dashboard shows which commits a release lacks, and has the right durations after an outage of the controllers.
- `hosts --troubled` says when no host matches, `plan` shows a deployer no false change to `notify`, `controllers` ignores the voters of an old disk, and `logs build` keeps text that is not ASCII whole.
- An empty argument, two values for one flag, a zero or negative wait, and a label or a region that cannot exist are refused. They used to mean "all", "the usual one" or "the last".
- The JSON API refuses unknown fields and enum values, and checks a service as a file is checked. An order that is too large, or is not UTF-8, is refused, and no longer called unknown.
- Empty text in a service file, several URLs in one `notify` entry, a `ca` that is no certificate, a provider that would take over another's names, and a damaged local image are refused.
- `login` puts its credentials in `$FLEETWAVE_IDENTITY` if that is set.
- Ending the sessions revokes the tokens for operators that were made in them, and `--sign-out` all that were. Groups may be numbers, and a viewer cannot search other services' rollouts.
- `doctor` waits out an election, asks controllers that its key has not heard of, and fails if it cannot read the state or sees no majority. `backup` outlasts an election.
- A new leader knows which hosts have come back from a rollback, and a restarted store which build logs are cut.
- An empty line is refused as a secret, and a byte order mark reaches no variable. A revert stops merging itself once `auto_merge` is removed, and a forge cannot be left while one is open there.

**Stores**

- A store cannot be retired on the last word of a lost one, or during an outage of the buckets, in which builds no longer count as lost. `history` offers no build that the stores have lost.
- `/healthz`, `status` and `doctor` name a store that is full, or has yet to refill. An outage of a bucket does not count as damage.
- A replaced store fetches bases before their deltas, and so needs about its former room. Its refill, its checks and its hashing after a restart no longer hold up new builds.
- A rollout opens only while stores of two regions are in reach.
