# Failover

A *failover* is the time from the death of the leading controller until another one leads. This entry explains the Raft
transport and the timeouts that keep it short.

Wanted: about 2 s at 80 ms round trips, and no needless elections at 300 ms on loaded links. Raft's defaults took 2.3 to
3.1 s in an experiment before the design.

## Our own transport

Raft's `NetworkTransport` was not tried. Reading it showed three costs that shorter timeouts would make worse:

- Followers have no connections to each other, so a pre-vote pays for TCP and TLS first, or finds a dead one in the pool.
- A heartbeat waits for its reply, so a follower hears one for each round trip.
- After failures, replication backs off for up to 10 s, and a controller that returns waits that long.

So each pair keeps two warm connections, one for entries and one for all else. Heartbeats leave without waiting. A failed
append is repeated inside the transport as soon as the peer says that it is ready.

## Timeouts

A follower notices silence after one to three timeouts, and refuses pre-votes until it has. If the follower with the
longer log notices first, it is refused; then the other campaigns in vain; and a whole election timeout goes by. So a
follower whose leader is silent now gives way to a longer log at once. With equal logs it still refuses, which avoids
split votes.

Simulated, 80 ms, from a power cut to the next Term, with one follower behind; 200 failovers each.
`CONSENSUS_FAILOVERS=200 go test -v -run TestFailover ./internal/control/consensus`

| Timeout | Gives way | Three: median, 90%, worst | Five |
|---|---|---|---|
| 500 ms | no | 1.63, 2.27, 2.71 s | 1.38, 1.67, 2.46 s |
| 600 ms | no | 1.96, 2.42, 2.97 s | 1.61, 1.93, 2.74 s |
| 500 ms | yes | 1.37, 1.65, 1.88 s | 1.29, 1.50, 2.18 s |
| **600 ms** | **yes** | 1.59, 1.97, 2.17 s | 1.43, 1.77, 2.11 s |

600 ms meets the aim, and is the longest pause of a leader that certainly costs no election.

On real processes 300 ms apart, with builds filling the 30 Mbit/s links, `scenarios/controller-disks.yaml` ran for 103 s
with no election but the two that its faults forced. That is one run.

## Confirm

`VerifyLeader` counts replies to earlier heartbeats, and non-voters. `Barrier` writes. `Confirm` sends its own heartbeats
to the voters and counts only their replies. Rounds overlap, at most one every 2 ms, so each of 5,000 callers waits one
round trip and at most 2 ms more (`TestConfirmTakesOneRoundTripForEveryCaller`, simulated).

The first tests of those traps could not fail: a `Confirm` that counted old replies, or learners, passed them. They were
rewritten until each of three planted bugs failed its trap ten times in ten.
