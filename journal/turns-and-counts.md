# Hosts take turns, and leave the count

The options below were weighed on paper. None but the chosen ones was built.

## Bounding how many hosts switch

**Problem.** A stop-first service is down on a host while it switches. The last wave and every rollback moved all hosts at once, so
each was an outage of the whole service.

- *More waves.* A service has 20 at most, each has a bake, and a rollback has none.
- *Ration permits.* A relay shares one grant among all its hosts, and a restart after a crash would have had to queue too.
- *An assignment for the hosts that wait* (chosen). It comes ahead of the wave's, and the leader takes hosts out of it. Permits and
  relays needed no change, and the log lets a new leader carry on.

In a rollback the waiting hosts cannot be assigned the bad release, since a crash would then restart it, against P5. They are
assigned the stable one, with leave to keep a program that is serving without a fault. The host itself thus decides to go back at
once when it is not healthy, and needs no round trip for that.

The bound could yield to the deadline by letting all remaining hosts go at a last moment, which is the outage again. Instead an even
pace sets a floor. In `TestTheBoundYieldsToTheRollbackDeadline`, 40 hosts that take 5 s each are back within a minute under a
bound of one, with no more than a quarter of them down at once.

## Labels

The controllers already gave out secrets by their own record of a host, and not by its certificate. So a change of labels needs no
revocation, which would have grown the member list that every node holds. A relay compares the certificate with its directory,
asks the host to renew, and passes on none of its requests for permits until it has.

## Leaving, and silence

If leaving took a host out of a running rollout, the key of a host on which the build fails could turn that rollout into a
success. So leaving needs an admin's permission, and changes only later counts. With `ignore_silent` a running rollout lets go of
such a host too, but only if this leader has seen the whole rollout and no failure there. For the same reason, a host that falls
silent after it was told to run the build stays in the count.

**A wrong guess.** `leave` was first written to wait for its answer. But revoking a key closes its connections, so the answer is
often lost. The command now takes the refusal of its revoked key as the confirmation.
