# The changes in version 0.3.0

This is the list with which that version was released. Later versions have changed some of these rules, and the manual has those that hold today.

**Bad commits**

- A failing commit is held after one lost round, and the rest ship without it, under `on_culprit: revert` or the new `source.hold`. It is reverted only if it still fails after `source.revert_after`, ten minutes by default.
- New are `fleetwave hold` and `free`, `Depends-On:` in a commit's message, and the webhooks `commit.held` and `commit.freed`.
- Losing a trial no longer bars a build, and a commit that your own CI has built is named but never reverted. Nor is one with others on top of it, if the build command only downloads an artifact.
- A service whose canaries are all dead, and that has no early wave with a bake, now waits for them.
- While most hosts have given up on the stable build, only a commit that outlasts that build on the first wave ships.
- Reverts no longer copy `[skip ci]`. Statuses and pull requests follow a renamed repository, and a forge's refusal shows its cause.

**Builds**

- A git replica that is behind no longer takes the fleet back to older code. A force push to an earlier tip takes effect after 30 s. If it undoes a live revert, it needs a new commit on top.
- A checkout has the repository's tags, so `git describe` works. `source.tags: false` leaves them out, as before.
- `source.paths` understands `**.py`, `{a,b}`, entries after an exclusion, and paths inside submodules.
- Images may be compressed archives, and may have several variants, bills of materials, high user ids and names that are not in UTF-8.
- Stores keep their connections to S3, and ride out its requests to slow down.

**Rollouts and rollbacks**

- Builds are kept by age too, for up to two days of a busy service, and `rollback --to` goes back to one. `ship` has `--reason`, and `ship --build` keeps the build's commit.
- In a rollback, a host keeps a healthy program beside which the earlier build fails, until another host has shown that this still starts, or `rollback --stop-first` orders the stop. The alert `FleetwaveRollbackBlocked` is new.
- A host with a round trip of under 10 s obeys a rollback.
- After a rollback, changed files get a new time, so that clients do not keep the bad build's pages.
- A comparison no longer passes on a partial answer, a native histogram, several series or an infinity, even under `if_missing: pass` or on canaries. Queries may have `${build}`, and can be sent with a `token` and `headers` from secrets.
- A last wave is no longer compared with an outage long past, after a deadline that only a bare majority of controllers has seen.

**Programs and hosts**

- `run.health.headers` sets `Host` and other headers of the check, which also waits past a 103. The `http` front passes paths on byte for byte.
- `run.stop_signal_to: main` sends the stop signal to the command's own process first.
- The `inherit` front sets `LISTEN_FDNAMES`, and honours `EXTEND_TIMEOUT_USEC` during a start.
- Supervisors follow their agent's version after an upgrade or its rollback, and close the connections that outlast one `drain`.
- Programs keep their user's name after `useradd` on the host, and containers see a mounted file that the host has replaced.
- `$PORT` stays clear of outgoing connections where `ip_local_port_range` has been widened.
- A host can run every service of the fleet, and finds the one relay that has a leader among hundreds.

**Controllers and access**

- Only the leader runs the rules. So controllers of later versions can differ without stopping each other, and a bug in a rule fails one order and no controller.
- A store's mark no longer counts before a majority has saved that store's name, which could lose a decision.
- A wall clock that is days fast no longer ends tokens, unless every controller has just been down.
- Stores, peers and relays give a host only the builds and variables of its own services. Viewers and deployers see only the host of a webhook's address.
- Two identity providers may share an issuer, claims may be nested, as in `realm_access.roles`, and device codes use PKCE.
- A receiver of webhooks is told how many it has missed, and `status` shows that. Nobody can push another's orders out of the audit record.

**The command line and the dashboard**

- Service and access files may have anchors, merge keys and empty documents, and may be in UTF-16. A file may have several services.
- `apply` names each setting that it changes, and `--if-version` ties it to its `plan`.
- `secret set` answers with the version that it made, also when it is repeated or races with another.
- `status`, `doctor` and the dashboard name stuck rollouts, excluded hosts, and silent hosts that missed a rollback.
- `status` and `doctor` name machines that run under one host's identity, as copies of an enrolled machine do.
- `status` and `hosts` show programs that were killed after their drain, hosts that wait for one to exit, and how many are draining.
- Durations include outages of the controllers. The dashboard's orders are refused once the state that it showed has passed, and it can exclude and include hosts.
