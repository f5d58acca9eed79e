# CO24: A host whose clock was ten months fast stayed on a barred build

**Found by** a tester (a model), in "core".

**How it showed.** The host took every certificate for expired, counted as cut off, and started the build that had been rolled back.

**Cause.** A peer's dates were judged by the wall clock alone.

**Fix.** A host, relay or store believes its clock only from the start of its own certificate until that is due for renewal. With a right clock it has renewed by then, so nothing changes. With a wrong one it is out by three months at most, and its peers have nine left. A clock that has fallen back to 1970 is covered too.

To check no dates at all was simpler, but would have let a key that lapsed years ago fetch builds. Controllers still go by their clocks, since they renew their own certificates by them.

**Cost.** A node that has been unable to renew for months accepts certificates that lapsed in that time. Revocations hold as before.

**Test.** `TestAHostWithAFastClockAcceptsItsRelay`.

**Controllers.** One whose clock was over nine months fast refused its peers, relays and stores, so a majority with such clocks elected nobody. It now ignores the dates of any server whose key its member list names.
That gives a thief nothing, since such a key can renew a lapsed certificate anyway. To bound the clock by the controller's own certificate would not work, because it issues that by the same clock.
It still judges operators by its clock. The test is `TestAControllerWithAFastClockAcceptsTheServersOfItsMemberList`, in virtual time. This form was not played on real processes.
**Operators.** Controllers with such clocks refused an operator whose certificate was good, so nobody could order a rollback. The command line renewed only if its own clock said so.
A controller now marks that refusal. The client asks the others, and then renews, which a key on record may always do. The test is `fast-controllers.txtar`, on real processes. A certificate that such a leader issues lasts longer by its clock's error.
