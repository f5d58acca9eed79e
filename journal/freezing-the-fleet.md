# Freezing the fleet

To freeze 50 services took 50 commands, and `status` then had 269 lines. Nothing ended such a freeze, and a new service escaped it.

| Option | For | Against |
|---|---|---|
| The command loops over the services. | No new state. | It is not atomic, misses new services, and cannot tell its freezes from others at the thaw. |
| One record for the fleet, which every rule consults. | The order writes one record. | About 30 rules ask whether a service is frozen, and each new one could forget the fleet. A restore would lose the order without a trace, since hosts' goals would not show it. |
| **One record for the fleet, and each service is frozen too.** | No rule changes. Goals carry it through a restore, as they do any freeze. | The order rewrites every service's goal. |

A service with no reason of its own gets the fixed reason `fleet.FrozenWithFleet`. A reason of its own takes that one's place, and `refresh` puts it back whenever the service
is thawed or created. So the two kinds of freeze outlast each other, with no list of reasons to edit.

- **Freezes are a list.** With one record, a colleague's freeze of an hour would have shortened a holiday's. A thaw names the ids that it ends, so a late copy ends no newer one.
- **The leader ends a timed freeze by a command,** and no rule compares clocks. The end is then in the audit record, and the same for every reader.
- **A duration is sent as such,** so that a repeat with the same key is the same order.
- **Nobody is there to answer when a freeze ends by itself.** `thaw` asks before it lets a commit replace a build that was shipped by hand. So such a service stays frozen, if the build came during the freeze.
- **The flag is `--fleet`.** `thaw --all` already means "the freezes of all operators", and `thaw $SERVICE --all` with an empty variable must not thaw everything.
- **One service cannot be thawed out of it.** Its own team could then undo the order of whoever answers for the fleet. An order with `--despite-freeze` is recorded as such.

## What it costs

These were taken on a busy machine, on four cores. With nine hosts and one service, `freeze --fleet` and `thaw --fleet` each took 0.04 s. With 5,000 more services that had never
shipped, they took 0.8 and 1.2 s, and 1.3 s. The rules alone take 0.6 s for 5,000 services with 100 commits each (`go test ./internal/control/state -bench FreezingTheFleet`), most of it
to judge their branches again. The leader decides nothing else meanwhile. It has not been timed with 120,000 hosts, each of which gets a new goal for each of its services.
