# The finer rules in version 0.2.0

These were in the manual, and held when they were moved here. Few users act on them, or the product says so when one applies. [The manual's entry](the-manual.md) has the reason.

## Service files

- A file of up to 1 MiB may have several services, separated by `---` or as a list. Anchors and merge keys work, but not past a `---`. Top-level keys that begin with `x-` are ignored, so they can hold anchors.
  Nothing is applied unless the whole file is valid. Each service is then an order of its own.

## Builds

- `where --wait` waits for every service that follows the repository, unless it has `--service`.
- Any change to `source` but `forge` builds failed commits again.
- A line of `build` like `[ -f x ] && cp x out` or `curl $url && break` is taken for an `if`. In a function that is called as a condition, or before `||`, only the last line counts.
- As root on Linux 5.19, a builder writes only the files that changed, under an overlay. Jobs that run at once share a path only with `--build-user`, and while `$HOME` has only well-known caches.

## Programs

- Processes that are left after `drain` are killed, and `status` and `hosts` say so for a day. What a daemon such as Docker starts for it is not stopped.
- If rollouts come faster than programs drain, `status` counts the old ones. Beyond `max_draining`, the oldest is signalled at once and killed 5 s later.
  One with data is not killed for this: the host starts no more until it has exited.
- A health check that the host lacks the resources to make neither passes nor fails.
- `health.http` passes on a 2xx. It follows redirects that keep to the same host name and to plain HTTP. Any other keeps a new release from getting ready. One that has succeeded serves on, but does not count as healthy.
- A file that differs from the last build's is never older than that, so a file server does not answer "not modified" after a rollback. Times differ between hosts, and an image keeps its own.

## Fronts

- Over IPv6, or beyond the ports of one address, a proxied client comes from another IPv4 address of the host. If there is none, a root agent routes 240.70.87.0/24 to the host until its next boot, and uses that. It does not if the host has another route within 240.0.0.0/4.
- `http` passes paths on byte for byte, but answers 400 to one with a `%` that is no escape.
- With `inherit`, `LISTEN_FDNAMES` is the service's name unless `env` sets it, and `EXTEND_TIMEOUT_USEC` lengthens `start_timeout`.
- If a release changes `listen`, the old address closes once the old program has gone, and its `http` clients get one more `drain`.
  With `inherit`, `apply` refuses a change between one address and all of them on the same port, as from `:80` to `127.0.0.1:80`. Make it under `tcp`. Without root and before Linux 5.7, widening one resets the clients that are just connecting.

## Programs with data

- If the first process crashes, the others get the stop signal and the same time as in a switch. In a container they get one `drain`, stated or not.
- A host that has fallen back tries the stable build once more after a minute, and then waits for the next rollout.
- `volumes/SERVICE` in `--data` is a link to the folder, or the folder itself if version 0.1.1 or earlier made it. An absolute path is used as it is, unless a role cleans up there.

## Containers

- `ship` takes the platforms of the service's hosts, unless `--platform` names others.
- A mounted file that the host replaces, such as a certificate or `/etc/resolv.conf`, is seen within a second.
- An image is refused if its file names, at about 1.2 kB each, need more than `limits.memory` or 400 MiB.

## Settings

- Settings may take 1 MB, or as little as 50 KB with 16 stages.
- Changes that fail together are tried again one by one, and so is one that only stalled.

## Rollouts

- A rollout is given up a tenth before its `deadline`, or from 5 s to a minute, so that the rollback fits too.
- If you state a short `deadline` or a long `bake`, the defaults of `waves` and `bake` shrink to fit.
- A fault that shows only after the bake sends hosts back to the build before. While most are there, each newest commit gets one try, in which the first wave must last
  as long as the stable build did, up to five minutes. If it fails so late, nobody is blamed, and the train waits for another commit or a `rollback`.
- `ignore_silent` takes it for an outage if a whole rack or region falls silent together with its relays, or with a host that lacks the build or started it a wave earlier.
- A host that returns in the last wave counts from the next rollout.
- Before a service's first success, canaries serve only during a run.

## Traffic and comparisons

- A request is *slow* if it takes 1.5 times as long as nine tenths of that host's used to.
- A build is bad if its failures about double and rise by a percentage point, or its slow requests double and rise by four, on two hosts or more. It is also bad if most hosts fail over a tenth of their requests.
- No series, NaN and a failed query count as no data. An answer with a warning, a partial one, an infinity, a histogram or several series never passes, even under `if_missing: pass` and on canaries.

## Stages

- Gates can be changed at any time, `hosts` between rollouts, and the list of stages while all run the same release. A stage without hosts holds every release, and can be removed.
- A release stays at its gate if one of its commits has been reverted or dropped, or it has since failed on canaries. `approve --build` overrules that.

## Blame

- To bar a build in a large wave takes failures on more than one host in twenty, or on more than a success may lack.
- Fleetwave keeps a proposed revert up to date unless a person has added to it. If a person closes it, the culprit ships with its fix.

## Running a fleet

- Identity providers may share an issuer if their audiences differ.
- Open calls are cut off 5 s after their session is ended.
- When the audit record is full within 90 days, whoever has the most orders loses their oldest, and a line says how many.
- A running rollout stops counting a host that leaves, unless the build has failed there or was still starting, or hosts with the build leave much faster than the others.
- By default builds take up to a quarter of the machine or the agent's cgroup, each a twelfth, while a third stays available. Below a sixth, those that are not running go back to the disk.
- A leader makes way if a follower reaches relays or stores in more regions, or if its disk and links take three times as long as its followers', and 250 ms more.
- Supervisors follow their agent once its upgrade has ended: on a tenth of the hosts after 1 to 2 minutes, and on the rest 4 minutes later. After a rollback all go in the first wave. The new supervisor takes new clients at once.

## Going back

- `history SERVICE` names the kept releases: the last five, one from between once and twice each of 15 minutes, an hour, six hours and a day ago, four that outlived all later ones, and those that canaries keep. The stores need room for them.

## The leader and the log

- The leader examines a service when its record, reports or hosts change, and at the times that its rules ask for. It also examines each at least every 10 s, so a forgotten wake-up costs only time (`rollout/schedule.go`). Relays mostly report only the hosts that changed, and proofs are verified outside the leader's lock.
- Before it makes an ending final, the leader writes an *intent*. If the log ends there, an absent controller may have shown that ending, so the stores do not vouch.
