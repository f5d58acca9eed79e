# The first release, and how its promise is kept

## The problem

The advice for the last change of format was to create the fleet anew. From 0.1.0 on, a fleet's data must keep working. But every test
wrote its files with the code that then read them, so none could notice a change of format.

## The protobuf files

`make breaking` runs `buf breaking` against a committed descriptor file for each release, since a clone may lack tags. `go run` pins buf's
version and keeps its dependencies out of `go.mod`. Compiling it takes 250 s of processor time, so it is not part of `make lint`.

buf's rules `WIRE_JSON` sound like what we need. But they allow deleting a call, or a field that is then reserved, and a controller stops at a field in its
log that it does not know. So we use `PACKAGE`. It refused a field that was renumbered, retyped, renamed, given another JSON name, or deleted and
reserved, and it accepted a new one.

## The data

A fixture is the files of a whole real fleet, some 330 kB when packed. We could have had the test rewrite addresses and renew certificates. But then
the present code would have written part of what it is meant to read. So the test moves the world instead: the same loopback addresses, the
repository served from one of them, and clocks that are set back. The fleet is made with its clock ten years behind, so the
test runs long after the certificates have expired from its first day.

We changed five formats on purpose, each in its writer and its reader alike. The test failed each time:

| Change | What failed |
|---|---|
| the first line of a host's memory | the host did not start its last good build |
| the first line of a manifest | the same |
| the number of a field in the log | reading the history |
| the head of a file of deltas | shipping the build that the stores have only as deltas |
| a backup's mark | the restore |

**A wrong guess.** The first fixture had files of deltas in its stores, and we took that for a test of them. But a store assembles every build
that is stable or next, and then no longer depends on its deltas. The fixture now has a build that CI published after a later commit's, which is never next.

## The same bytes

`-trimpath` was not enough. Go records the commit and its tag in the binary, `du` depends on the file system, and a package has its files' times.
So a release is built with `-buildvcs=false`, the installed size is counted in bytes, and every time is the date in the changelog. A clone
and a source archive, in different folders, with empty build caches and different umasks and time zones, then gave the same four files. Both
were on one machine. The arm64 binary printed its version under qemu-user, and has not run a fleet.

## What is not covered

No test yet runs nodes of two releases together, because there is only one. The fixture has no container, no rotated key, no
forge, no rolled-out agent and no rollout in progress. buf cannot see a field that is given a new meaning.
