# The changes in version 0.2.0

[The changelog](../CHANGELOG.md) has the upgrade steps and the main changes. This is the whole list.

**Shards, pins and caches**

- Shards stay up with `rollout.max_unavailable.per` and `keep`, and `plan` says when the turns cannot fit. Upgrade the agents before you rely on them.
- Load balancers can follow `run.advertise`, `fleetwave dns` and `fleetwave endpoints`. `hosts drain` and `hosts undrain` are new.
- In a rollback under `max_unavailable`, a `stop-first` program that has recovered from a failed check waits for its turn too. So does, in a rollout, one whose check cannot be made.
- Builders can share a cache (`--cache`), and a service can ask for incremental builds (`source.incremental`). The alert `FleetwaveBuildAuditFailed` is new.
- `pin` has a service, or some of its hosts, run a ref or an older release, or keep what they run. `unpin` and `pins` go with it. A ref needs the role `admin`, or `deploy` with `unmerged`.
- `history` says how long each build has run, and `status` warns when programs fail at one age. `rollout.canary.keep` lets canaries grow old. Stores keep up to four more builds of each service.

**Bad commits**

- A failing commit is held after one lost round, and the rest ship without it, under `on_culprit: revert` or the new `source.hold`. It is reverted only if it still fails after `source.revert_after`, ten minutes by default.
- On a branch with slow builds, commits are also tried by themselves, so that one fault no longer hides the next. `doctor` says if builders or canaries are too few for that.
- A fault that outlasts the canaries' bake costs one rollout. They then run for longer, and its commit is held.
- New are `fleetwave hold` and `free`, `Depends-On:` in a commit's message, and the webhooks `commit.held` and `commit.freed`.
- A trial bars a build only when its commit is due to be reverted, and a commit that your own CI has built is reverted only if that also builds the branches under `fleetwave/trees/`. One with others on top of it is not, if the build command only downloads an artifact.
- A service whose canaries are all dead, and that has no early wave with a bake, now waits for them.
- While most hosts have given up on the stable build, only a commit that outlasts that build on the first wave ships.
- Reverts no longer copy `[skip ci]`. Statuses and pull requests follow a renamed repository, and a forge's refusal shows its cause.

**Several services**

- `after` keeps a commit from a service until it is live in those before it. Their holds and rollbacks carry over.
- `run.once` runs each build of a migration at most once. `fleetwave resolve` says what follows a run that failed, or whose outcome is unknown.
- `make search-stack` shows both, with shards, a drain and a hotfix behind HAProxy.

**Builds**

- One service can have amd64 and arm64 hosts: see `source.processors`, `source.cross_compile`, and `PROCESSOR=PATH` for `ship`, `publish` and `plan`. Selectors know `processor`, and builds get `$FLEETWAVE_PROCESSOR`.
- A git replica that is behind no longer takes the fleet back to older code. A force push to an earlier tip takes effect after 30 s. To drop live commits it also needs `fleetwave rollback`, or a new commit on top, even an empty one. The alert `FleetwaveSourceTrouble` fires meanwhile.
- A checkout has the repository's tags, so `git describe` works. `source.tags: false` leaves them out, as before.
- Services with one repository and login share a builder's mirror, polls and fetches. Each builder clones once more, and each repository takes a number of `--build-uids`.
- A builder that runs as root keeps sources between builds. Where that is safe it shows every job one path, so compilers' caches work in all of them.
- In a burst the newest commit takes a job from an older one, and a commit that changes many services no longer holds up the others.
- Builders fetch submodules and Git LFS for a service with `source.submodules` or `source.lfs`.
- `source.paths` understands `**.py`, `{a,b}`, entries after an exclusion, and paths inside submodules.
- Images may be compressed archives, and may have several variants, bills of materials, high user ids and names that are not in UTF-8.
- On x86 processors with AVX-512 or the SHA extensions, chunks are hashed side by side, in as little as a third of the time.
- A store keeps a build of 64 MiB or more as deltas even if it was uploaded whole, and its background check takes less CPU time.
- With stores in three regions, uploads go around one that is slow or frozen, and `status` and `doctor` name it.
- A rollback's or a rollout's build no longer waits behind another that has smaller pieces, and goes before the next train's.
- Stores keep their connections to S3, and ride out its requests to slow down.

**Rollouts and rollbacks**

- A controller that restarts and then leads no longer sets back the clock of deadlines.
- A bake that a host has served outlasts its reboot, once its agent is upgraded. If more of a wave reboots than chance explains, the rollout waits to see whether that recurs. A host that runs `fleetwave leave` leaves the running rollout too.
- A build that takes its first wave down in the last seconds of the bake no longer reaches the next.
- `hosts exclude` and `include` take a selector, and `include` now applies to running rollouts too. `exclude --until-back` ends by itself. For a lost rack or region, `status`, the dashboard and the alert `FleetwaveRackOrRegionLost` give the command. `FleetwaveTooFewHosts` covers other silent hosts.
- `ignore_silent` covers a rack or a region that is lost in the middle of a wave. A host that returns in the last wave counts from the next rollout, unless the build fails there.
- `status` names slow hosts and what holds them up, and `rollout.ignore_slow` takes them out of the count. A success gives its share with excluded hosts counted too.
- Builds are kept by age too, for up to two days of a busy service, and `rollback --to` goes back to one. `ship` has `--reason`, and `ship --build` keeps the build's commit.
- In a rollback, a host keeps a healthy program beside which the earlier build fails, until another host has shown that this still starts, or `rollback --stop-first` orders the stop. The alert `FleetwaveRollbackBlocked` is new.
- A host with a round trip of under 10 s obeys a rollback.
- After a rollback, changed files get a new time, so that clients do not keep the bad build's pages.
- A comparison no longer passes on a partial answer, a native histogram, several series or an infinity, even under `if_missing: pass` or on canaries. Queries may have `${build}`, and can be sent with a `token` and `headers` from secrets.
- A last wave is no longer compared with an outage long past, after a deadline that only a bare majority of controllers has seen.

**Programs and hosts**

- An agent that is root runs large builds from up to a quarter of the memory, if that is free, and starts them with no second reading. Their programs run in `/run/fleetwave-build`. `--build-memory 0` turns this off.
- Builds in memory heed a cgroup's limit, and leave when memory is short. The builds under them on disk get parity in place of a second copy, which mends a damaged chunk. A lost file is written again from memory, unless the host is off.
- Replacing a supervisor after an upgrade gives every request a whole `drain`, and keeps no new client waiting.
- A new build loses its traffic at its second failure on a host, and no longer its third. With `run.health.fail_fast` it is the first.
- `run.health.headers` sets `Host` and other headers of the check, which also waits past a 103. The `http` front passes paths on byte for byte.
- `run.stop_signal_to: main` sends the stop signal to the command's own process first.
- The `inherit` front sets `LISTEN_FDNAMES`, and honours `EXTEND_TIMEOUT_USEC` during a start.
- Supervisors follow their agent's version after an upgrade or its rollback, and close the connections that outlast one `drain`.
- Programs keep their user's name after `useradd` on the host, and containers see a mounted file that the host has replaced.
- `$PORT` stays clear of outgoing connections where `ip_local_port_range` has been widened.
- A fleet may have 10,000 services, and idle ones cost the leader far less. Until a relay is upgraded, it shows no racks for a service that is on over 100.
- A host can run every service of the fleet, and finds the one relay that has a leader among hundreds.

**Controllers and access**

- Only the leader runs the rules. So controllers of later versions can differ without stopping each other, and a bug in a rule fails one order and no controller.
- A leader with a slow disk or slow links makes way for a follower, and `fleetwave controllers hand-over` or the dashboard can order that. `doctor` asks for stores in three regions.
- A store's mark no longer counts before a majority has saved that store's name, which could lose a decision.
- A wall clock that is days fast no longer ends tokens, unless every controller has just been down.
- Stores, peers and relays give a host only the builds and variables of its own services. Viewers and deployers see only the host of a webhook's address.
- Two identity providers may share an issuer, claims may be nested, as in `realm_access.roles`, and device codes use PKCE.
- A receiver of webhooks is told how many it has missed, and `status` shows that. Nobody can push another's orders out of the audit record.

**The command line and the dashboard**

- `fleetwave report` and the dashboard show lead time, frequency, failure rate and time to restore, counted from this upgrade on.
- Service and access files may have anchors, merge keys and empty documents, and may be in UTF-16. A file may have several services.
- `apply` names each setting that it changes, and `--if-version` ties it to its `plan`.
- `secret set` answers with the version that it made, also when it is repeated or races with another.
- `status`, `doctor` and the dashboard name stuck rollouts, excluded hosts, and silent hosts that missed a rollback.
- `status` and `doctor` name machines that run under one host's identity, as copies of an enrolled machine do.
- `status` and `hosts` show programs that were killed after their drain, hosts that wait for one to exit, and how many are draining.
- Durations include outages of the controllers. The dashboard's orders are refused once the state that it showed has passed, and it can exclude and include hosts.
