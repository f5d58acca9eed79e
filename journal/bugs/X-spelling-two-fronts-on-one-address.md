# X-spelling. A new spelling of `run.listen` took the clients from the serving program

Fixed. It was found in an attack on the mends of [H6](H6-agent-that-cannot-start-programs.md).

## How it showed

A release wrote its address in another way, as `localhost:80` is for `127.0.0.1:80`, and it or its predecessor had the `inherit` front. While it started, a predecessor that inherits got no client.
If it was then stopped, clients were refused, although the old program still served. After the supervisor's death, the adopted program passed no check in 10 runs of 12.

## Cause

Each spelling has a front, with a BPF program that chooses among that front's sockets. But the kernel has one group for an address, and runs the BPF program that was attached last, even after its front has closed.

## Fix

Where two fronts have one address, the supervisor attaches the right one again (`favour`): after it opens a front or a member, at a switch, at an adoption, and before it closes an unused front. Nothing changes for other services.

## Cost

Beside a predecessor that inherits, such a release gets no check through its socket until its switch, as after a move to an overlapping address ([H1](H1-inherit-check-skipped.md)).
By reading, a client that comes between the two attachments waits until the switch, or until the other front is closed.

## Test

`supervisor.TestAServiceKeepsItsClientsWhenItsAddressIsSpeltAnotherWay`. Eight of its nine cases fail without the fix.

## Attacked

By reading, `favour` does nothing unless two fronts have the same IP address and port, so an ordinary release does not meet it. Clients then posted without a pause through switches between the `inherit` and `http` fronts.
With one spelling, none of 45 switches lost a request. With two, none of 30 from `inherit` did. From `http` to `inherit`, 6 of 15 lost one request, and so did 9 of 40 with `favour` turned off.
That is another bug, [X99](X99-a-change-of-address-drops-waiting-clients.md). The fix was kept.
