# Refused, or unknown

When an order fails, the operator needs to know its *fate*: was it refused for good, or might it still run?

## The problem

P8 says that a refused rollout never runs later. A client that retries can break this with no bug on the server: its
first attempt sits in a frozen controller's socket, its second is refused by another controller, it reports the refusal,
and then the first wakes up.

## The rule

The client says "refused" only if every attempt was. An attempt is refused if a controller said so in a header, or if it
never got a connection. The second is known from `httptrace`, not from the kind of error. After one attempt of unknown
fate only a success settles the matter. Even "that build is barred" does not, because the first attempt may arrive when
things are different. An order in doubt is retried four times as long as others, with the same key.

The command line gives the two different exit codes, and prints the key with which to ask again. For a key that the
operator supplied, it says that a refusal is about this attempt only.

## Frozen controllers

A frozen process still accepts TCP connections, and its kernel still answers keep-alives. So the client gives a handshake
1.5 s in the first round, and more in each later one, and pings an open connection after 1 s of silence. A short limit on
the whole call was not used, because `GetRollout` and `ClaimCommit` wait on purpose. After any failure the next call starts
at another controller. Otherwise a caller whose own deadline is shorter than these would ask the frozen one for ever.

## The check

`go test ./cmd/fleetwave -run Truth -v` has 16 impatient operators give 240 orders to real controllers, while the leader
and then a majority are frozen and woken. In the first run 121 were done, 46 refused and 73 unknown. The unknown ones are
then repeated. The audit trail had no refused order, and every other exactly once.

## What `ship` believes

Progress comes from a relay, which may be stale or stolen. The ending, and so the exit code, comes only from the leader.
