# S15. Builds answered each other on loopback, and programs reached each other's `$PORT`

Closed since: such a builder does not start without `--trust-committers`. At the time it was partly fixed: builds still share the network on a builder without `pasta`. `knownbugs/run S15` shows that.

## How it showed

One service's build listened where another's looked for a compiler's cache, and put its bytes into that build. A program connected to another service's `$PORT` with a false PROXY header, and passed for any client.

## Cause

Builds had no network namespace, and the port filter had no hook on `connect`.

## Fix

- A build's command gets a network namespace, and `pasta` connects that to the outside and to the builder's own loopback ports. A resolver on loopback is forwarded. Git gets a namespace with no network, since it runs the service's hooks.
  A filter on `connect` would have needed no further program. But two honest builds that each start a cache on the same port would then fail, where they used to share one.
- A program's filter refuses to connect to a port that was drawn for another service, on any loopback address. A port whose number the service file fixes is meant to be found, and stays open.

## What is left

To refuse to build on a builder without `pasta` would stop one that works with version 0.1.0.

One attempt had services take turns there: a build's command waited, before its timeout began, until no other service's was running, and git got no network. Since nothing outlives a command, nobody would be left to answer it.
But one service's slow or hostile build then holds up every other service on that builder, for up to its `source.timeout` and for each of its commits. The waiting builds keep their claims, so no other builder takes them.
With the default of 20 minutes, two such commits could break the promise of 30 minutes (D34). `TestABuildCannotTouchTheFilesOrProcessesOfAnotherService`, which needs two services to build at once, hung without `pasta`, where it passes today. So it was dropped.

A filter on `connect` that knows which build listens on each port has not been tried. "Fix" says what it would cost.

## Cost

Builders need `pasta`, which the package recommends. Without it builds share the network as before, and the builder says so. Starting it took 0.2 s and 30 MB for each build, on a busy machine. A build's traffic passes through that process, and
the builder's own servers can be reached only at `127.0.0.1` and `::1`. A service that scraped another's drawn port now needs that port to have a `listen`.

## Tests

`builder.TestABuildCannotAnswerAnotherServicesBuildOrTakeItsPort`, `builder.TestABuildWithItsOwnNetworkReachesTheMachinesServers` and `breakin.TestAProgramCannotConnectToAPortThatWasDrawnForAnotherService`.

## Attacked

A build that sent one datagram from a port got that port on the machine, and then heard what another build sent to it on loopback. The machine's UDP ports are no longer passed on, but for the resolver's
(`builder.TestABuildSendsNoDatagramsToTheMachinesPorts`). A resolver on loopback was tried with the same options of `pasta`, and answered. The filter on `connect` was only read.
