# Metrics: read at each scrape, served by Prometheus's client library

## The problem

Every role needs metrics. But the one binary is also the supervisor and the launcher, and a launcher starts inside a permit's
life. Whatever a library does in `init`, every start of a program pays for.

## What was tried

The binary with and without a blank import of `prometheus/client_golang/prometheus/promhttp`. Five runs each of
`GODEBUG=inittrace=1 fleetwave --version`, summed, on a busy machine:

| | Binary | Time in `init` | Allocated in `init` |
|---|---|---|---|
| without | 51.2 MB | 3.8 to 5.7 ms | 1.11 MB |
| with | 52.0 MB | 5.9 to 8.7 ms | 1.30 MB |

At first that small cost decided it, and `internal/support/metrics` wrote the text format and counted histograms itself. Commit
e76695f is the last that did. It was the wrong choice: two or three milliseconds do not matter in a permit of two seconds, whereas
a private copy of a standard format has to be read, tested and kept correct.

Now `prometheus/client_golang` encodes the page, checks it for consistency and keeps the one histogram. What remains of the package
is a collector that calls each role's function at a scrape, and `/healthz`, which the library does not have. Names, labels and
values are unchanged. Labels are now printed in alphabetical order, and large values with an exponent. `promtool check metrics`
checks every role's page in a test. The Go runtime's metrics are not registered; `--debug-listen` has pprof.

## Choices

- Only the leader reports on the fleet. If followers counted endings as they applied them, a sum would count each three
  times, a restart would count the log again, and an ending would be shown before it is durable.
- Endings and merge-to-live times are counted from the replicated state at each scrape. What happens between a leader's last scrape and
  its fall is not counted. `history` is the record.
- An agent answers from its control goroutine, so one that is stuck says so. The `/healthz` before this always said "ok".
