# The figures of `fleetwave report`

## The problem

The history keeps 2,000 commits, which is ten hours of a busy branch, and less under its budget. Nothing could say how a quarter had gone.

## The options

| Option | For 5,000 services that each ship every day |
|---|---|
| Keep a duration for each commit | Grows with the commits: 1.8 million a year for one busy service. |
| Leave it to Prometheus | Needs a server with long retention, and the command could not answer. |
| Daily sums for two years | About 300 MB stored, by scaling the next row. The state must stay under 1 GB. |
| **93 days, and then 24 months** | 48 MB stored, 248 MB in memory. A report of all takes 0.4 s, outside the leader's lock. |

The last row is `go test ./internal/control/delivery -bench .`, with 100 commits a day for three years, once, on an AMD EPYC at a load of about 150. A day without an ending takes nothing.

Means can be added up and medians cannot, so times are histograms with four buckets to a doubling. A percentile is within 9.1%, and the mean and the maximum are exact.
The limits count records and not time, so a leader whose clock is years ahead does not erase the past.

## What counts

- A verdict or an order is one failure, however many releases it takes back. One that stops a release in its first wave counts, since clients saw it. The JSON gives the two kinds apart.
- A deadline, a stall, an incident or an abort says nothing of the release, and is on neither side of the rate. Nor is a failure on canaries.
- The time to restore ends when the rollback is committed. The log does not know when the last host was back. A fault that is fixed by a later commit is not seen.
- A commit that is withdrawn and deployed again counts each time. To tell, each commit would need a mark.
- Nothing is worked out from the history of before the upgrade, whose first day would be incomplete.

## What a week of use found

| Fault | Now |
|---|---|
| Unmerged code on a few hosts counted as a deployment. | Only a new build that succeeds in the service's last stage counts. Settings, secrets and restarts are on neither side, since each would have lowered the failure rate. |
| `--since 12h` silently became the start of yesterday. | Hours are refused. Sums by the hour would cost 24 times the room, to answer a question that `events` answers better. `7d` is today and the six days before it. |
| `A DAY` divided each service by its own age, under a heading with another period. | Every row is divided by the number of days in the heading. That begins no earlier than the first day with any sums. |

The table lists the 20 busiest services, since one with 5,000 rows is read by nobody.

The column `RESTORED IN` once showed 5.9 s while every host still served the bad build, so it is now called `ROLLED BACK AFTER`. To count until the last host is back would let one dead
host decide the figure.
