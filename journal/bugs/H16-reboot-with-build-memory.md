# H16. With `--build-memory`, a reboot took longer than P8's 30 s

Partly fixed: the first case now serves in time, but a host that is half as fast again does not.

## How it showed

With 15 links of 40 MB and a twentieth of a core, a host that rebooted while cut off served after 38 s, and after 12 s without the flag.

## Cause

A chain was bounded by its length alone. And the host began to ask for a permit only once the chain was decoded, so the wait of 6 s came on top.

## Fix

The host asks, and searches for relays, while it scans its builds. A chain is kept to what the host's cores decode in 15 s at the speed in [chains.md](../chains.md#a-reboot). No chain has more than five links.

With chains of 16 links still allowed, the first case's start was ordered 2 s after the scan. But on a busy machine the decoding alone took 31 s, and the host served after 44 to 52 s in three runs, against 48 s in one without the change.
In the run whose log was read, the first start was lost, which cost 12 s. The likely cause is that a host whose steps are over 2 s apart forgets that it is cut off.

That was the cause: the agent stalled for 4 s while it started the supervisor. A host that has found itself cut off now outlasts a stall of under 6 s. It asks for one more second, in case the controllers
have come back meanwhile, and then goes on. After a longer stall, or one that comes before it is cut off, it still begins its wait again. The logs of two runs were read, and neither lost a start.

The host is throttled only at the reboot. Until then its history is the same as that of a host which stays fast, so no measurement could have told it to keep a shorter chain.
So every build now has one. This was measured on a busy machine, with the lost start mended. Without the flag the host served after 14 s.

| Longest chain | Served after, in seconds | `host_written_copies`, by reasoning, with the mirrors of A12 |
|---|--:|--:|
| 16, as it was | 44 | 0.32 |
| 8 | 28, 30, 32, 32, 33 | 0.44 |
| 4, as it is | 25, 26, 26 | 0.69 |

## What is left

P2 requires every byte to be decoded and hashed before the start. So for any build there is a speed at which 30 s are not enough, with the flag or without, and any chain raises that speed.
With a fortieth of a core the host served after 48 s, and after 19 s without the flag. `knownbugs/run H16` now plays that.

## Cost

**The flag saves much less.** By reasoning a host writes 0.69 copies of a build for each switch, where it wrote 0.16, and a plain host writes 1.05. A large build on a host with few cores is written to the disk more often, or always. A host that stalls for under 6 s has a second, and not six, in which to reach controllers that have just come back.

## Tests

`slow-scan.txt` and `stall-while-cut-off.txt` in `internal/host/reconcile/testdata`, and `cache.TestALargeBuildOnAHostWithFewCoresHasAShortChain`.

## Attacked

Somebody else tried, in transcripts, a scan of 60 s with the controllers up, and an outage that ends during the scan. Both times the host started its build under a permit.
Another read "What is left". It shows that no rule serves every speed. It does not show that this case cannot be met, since the host takes 12 s without the flag, and a shorter chain for every build would move the limit at the cost of more writes.
A further run served after 48 s, and lost its first start too, which cost 10 s. That was not mended then: a host that forgets its wait after a stall is also what keeps a frozen one from starting without a permit.

A third attacked the short stall, in transcripts. The host did not switch to a build that was withdrawn, or about to be, during a stall of 4 s or 5.9 s, or during the last of four in a row.
It did if the controllers came back only after its last ask, as any host does that is cut off. The worst case is a second stall, of under 2 s, just after the first: that uses up the extra second, so the host may act
on what it knew 8 s before, where that was 2 s. It had found itself cut off, and has had no permit since, so this is within P4's exception. `stall-while-cut-off.txt` fails without the extra second.
The chain of four links was read too. The cache's tests, those of the mirrors included, pass with it.
