# A9. One stolen host stopped the store of its region, and so every rollout

## How it showed

A host announced every piece, answered nothing, and connected afresh four times a second. Or, under a cap on the WAN, it said once a second that it had spent the
allowance. After 40 s the store had fetched nothing.

## Cause

A piece is left to any nearer peer that is trusted, and each new connection was trusted afresh. What peers said that they had spent was believed without limit, a minute at a time.

## Fix

Every node remembers, by name, the hosts that leave with requests or claims unmet, or while distrusted. One that does so twice in a minute is not trusted or waited for, and is not
asked for anything while a store can supply. Once is allowed, since every restart does it. A store may always use an eighth of a cap, and honest gateways make room for that.

## Cost

A host that says it has spent the cap can still slow its region's store to an eighth of it. A host that restarts twice in a minute during a download is a last resort for the next minute.

## Tests

`swarm.TestAHostilePeerCannotStopAStore`.

## Attacked

A host that offered everything and answered correctly, a piece every 3 s, made a store take hours for what the other store gave in 32 s. A store now takes from another store whatever it has left to hosts for 10 to 20 s,
and needs under a minute (`swarm.TestAPeerThatAnswersSlowlyCannotHoldUpAStore`). Such a piece may cross the WAN twice. The same host still slows a gateway that is its peer just as much, until it is revoked: SECURITY.md has always said that a host can slow its neighbours.
