# F10. A host with a round trip over 3 s stayed on a withdrawn build

Partly fixed: beyond a round trip of 5 s no permit arrives in time, so such a host still stays on a withdrawn build.

## How it showed

A host was 3.5 s from its relays, there and back, and had to connect again. It hung up 3 s after each connection was made, and so never heard of a rollback.

## Cause

The wait for the answer to a connection's first report was always 3 s.

## Fix

Each connection that is given up before its first answer doubles that wait, to 12 s at most. A first answer that comes within 3 s resets it.
Beyond a round trip of 5 s the host hears of a rollback and reports, but no permit lasts long enough for it to switch.

## Cost

By reasoning: after two relays in a row have completed a handshake and then said nothing, a host waits 12 s for the third, and not 3 s.

## Tests

`failover.TestAHostOnASlowLinkWaitsLongerOnceMovingHasNotHelped`.

## Attacked

The reproduction was run again, and held. In the model of a host, a round trip of 6 s still leaves it on the withdrawn build.
