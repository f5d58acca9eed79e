# Metrics: read when asked, and no client library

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

That is not much, but little would be bought with it. Nearly every figure is state that a role already has. So
`internal/support/metrics` writes the text format itself, and a role reads its state when it is scraped. `promtool check metrics`
judges every role's page in a test. The price is that there are no Go runtime metrics; `--debug-listen` has pprof.

## Choices

- Only the leader reports on the fleet. If followers counted endings as they applied them, a sum would count each three
  times, a restart would count the log again, and an ending would be shown before it is durable.
- Endings and merge-to-live times are counted from the replicated state at each scrape. What happens between a leader's last scrape and
  its fall is not counted. `history` is the record.
- An agent answers from its control goroutine, so one that is stuck says so. The `/healthz` before this always said "ok".
