# F10. A host with a round trip over 3 s stayed on a withdrawn build

Fixed, in two steps, for every round trip with which a host can connect. That is under 10 s.

## How it showed

A host was 3.5 s from its relays, there and back, and had to connect again. It hung up 3 s after each connection was made, and so never heard of a rollback.

## Cause

The wait for the answer to a connection's first report was always 3 s.

## Fix

Each connection that is given up before its first answer doubles that wait, to 12 s at most. A first answer that comes within 3 s resets it.
Beyond a round trip of 5 s the host hears of a rollback and reports, but no permit lasts long enough for it to switch.

## What the first fix left

Take a host with a round trip of r that is about to go back from B to A, and two histories. In one nothing more happens. In the other A is withdrawn too, just after the leader has sent its last
message. The host has received the same in both, and P5 requires the start in the first and forbids it in the second. The only way out is for the leader to put off the second withdrawal until a
permit that lasts longer than r has run out. So every bound on that wait is a bound on r.

The wait cannot be much longer than it is. Meanwhile no host gets a permit for A, so one with nothing healthy stays down. P8 makes it start its last good build after 18 s, and P4 forbids
that a rollback's wait should set this off. `fleet/timing.go` asserts the relation, which leaves room for under 12 s. A third length of permit would move the limit that far and no further,
and would let one slow or stolen host delay every withdrawal by as much. It has not been built.

## Cost

By reasoning: after two relays in a row have completed a handshake and then said nothing, a host waits 12 s for the third, and not 3 s.

## Tests

`failover.TestAHostOnASlowLinkWaitsLongerOnceMovingHasNotHelped`.

## Attacked

The reproduction was run again, and held. In the model of a host, a round trip of 6 s still leaves it on the withdrawn build.
The two histories were read. They hold for a host that never stops serving. One that stopped the withdrawn build would have nothing healthy, and could start its last good one without a permit, but that breaks P3 instead.

## Second fix

Counting a withdrawn program as "nothing healthy" would have let the host start its last good build with no permit. That widens P4's exception, and was ruled out.

The guess above, that a longer wait must keep every host from its permits, was wrong. The leader can stop granting the long ones first, and go on granting the others until 5.1 s before the last long one ends. So no host goes
without for longer than before, and the length is free. A *long* permit lasts 11 s. A host asks for one only while it serves a healthy release that was rolled back, and answers take 4 s or more. The leader grants one only for a good release,
and only while some host that reports has yet to come back from a rollback. The log records that they are in use, as it does for extended ones, so a new leader outwaits them only then.

In the model of a host, it is back in 12 s at a round trip of 6 s, and within a minute at one of 10 s (`very-slow-link.txt`).

That was not enough on real processes. At 6.5 s the host lost its relay and never got another, since connecting and the handshake take a round trip each, and had 10 s between them. Each now has its own.
The scenario `very-far-host` of `check/fleet` plays that. In one run the host was connected 49 s after its link had slowed, and back on the earlier build 24 s later.

The cost: for 11 s after such a permit, in place of 5 s, that release cannot be withdrawn and no wave can open. A stolen host can keep that up for as long as a rollback is unfinished. A term that has lost entries waits as long once,
for a service that has had a rollback.

## The second fix, reviewed

It was read for a long permit that outlives a withdrawal, and none was found. A host takes a permit's life from the signed grant, and not from its ask. The leader records the longest life in a batch for the whole scope. A shorter permit that is
granted during the wait moves the expiry if it has to. A new leader waits only for a service with a recall, and recalls go only with the service or with all of its releases.
