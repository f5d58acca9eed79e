# Leaving the balancer first

The figures are from the version that was set aside, whose design was kept.

## The problem

Stopping one host behind HAProxy failed 5 of 1,099 requests. To fail the health check on purpose lost none, but counted as a failure of the build.

## Who waits out the lead

| Considered | Outcome |
|---|---|
| The supervisor, inside every stop | The stop for a successor must happen within its permit's 2 s. A rollback during the lead would also come too late to spare the program. |
| The agent alone | It is not running at a shutdown. |
| The agent announces, waits, and then gets a new permit; the supervisor waits only when it exits | Chosen. An announcement can be taken back, and lapses if the agent dies. The price is a second reading of a build that is not frozen. |

A balancer is as slow to take a host back as to drop it. With two replicas, the second would have failed its path 200 ms after the first became healthy.
So a host is relied on only one lead after that, plus [the time for DNS](#a-host-that-was-not-back-in-time), and a `stop-first` turn costs two leads. `plan` counts it all.

The path is answered by `http` fronts only. A socket of its own would need claims, filters and a hand-over, all of which a named port with `front: http` has.

## The form of the list

| Considered | Outcome |
|---|---|
| HAProxy's runtime API, or Envoy's xDS | Each serves one balancer. |
| A file and a reload | `fleetwave endpoints --json` is enough for that. |
| DNS on the relays | It would be the only unauthenticated port in the fleet. |
| DNS on loopback, from a process beside the balancer | Chosen. Most balancers follow A or SRV records. Only HAProxy has been tried, in the script `balancer`. |

Programs outlive their agents, so a silent host is not known to be down. A list of only the healthy ones would have been empty after each election, and whenever
a region lost its relays. The server keeps its last list while there is no leader or a new one. It also keeps doubtful hosts if they are over half of an
answer, and leaves those to the balancer's own check.

An unchanged list costs the leader a few bitmaps. A changed one is sent whole, which has not been measured at 120,000 hosts.

## Under load

Nine hosts in three shards ran a `stop-first` program that takes 3 s to start, with a lead of 3 s. HAProxy followed them by DNS, checked every 500 ms, and had
`retries 0`. In 73 s the fleet took a commit, lost its leader in the last wave, drained a region, rolled back, drained a shard down to its last replica, gave a
host new labels and shut another down. None of wrk's 274,104 requests failed, and the slowest took 40 ms. That was one run, on loopback.

## A host that was not back in time

The script `balancer` once had 11 of 673 requests answered with 503. Six starved copies under the race detector did not show it, since every step was slow there: four passed, and two lost their
controllers' majority. HAProxy's log on quieter cores did. A host came back by DNS only 0.5 to 0.9 s before the next one failed its check, and HAProxy asks once a second. So one late answer is enough.
With `ListEndpoints` delayed by 350 ms, 3 runs of 3 failed, with 52, 13 and 41 requests, each between those two lines of the log.

The lead is for the balancer's checks, and nothing had allowed for Fleetwave's own DNS.

| Considered | Outcome |
|---|---|
| A longer lead in the script | Users would have met the same. |
| Keeping a switching host in DNS | A balancer that has no checks would never drop it, and a drained host would still return by DNS. |
| Waiting until a balancer has asked for the path | Fleetwave does not know how many balancers there are, and a dead one would stop every rollout. |
| A turn lasts for the lead plus `ListingDelay`, 3 s | Chosen. `timing.go` asserts that this covers a late answer. With the same delay 3 runs of 3 passed, with 2.2 s to spare. Each turn costs 3 s more, even without DNS. |

Reading found two more holes. A switch that fell between two reports, and a stop that was called off, began no wait at all. It remains a matter of time: a balancer that stalls for longer needs a longer lead.
