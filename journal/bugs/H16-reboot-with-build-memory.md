# H16. With `--build-memory`, a reboot took longer than P8's 30 s

Partly fixed: the bound assumes cores of ordinary speed. A host whose cores are much slower, or are throttled at the reboot, still takes longer than 30 s, and the first case below is one.

## How it showed

With 15 links of 40 MB and a twentieth of a core, a host that rebooted while cut off served after 38 s, and after 12 s without the flag.

## Cause

A chain was bounded by its length alone. And the host began to ask for a permit only once the chain was decoded, so the wait of 6 s came on top.

## Fix

The host asks, and searches for relays, while it scans its builds. A chain is kept to what the host's cores decode in 15 s at the speed in [chains.md](../chains.md#a-reboot): 3.2 GB on four cores has at most 9 links, and 10 GB on six has 4.

In the first case the start is now ordered 2 s after the scan. But on a busy machine the decoding alone took 31 s, and the host served after 44 to 52 s in three runs, against 48 s in one without the change.
In the run whose log was read, the first start was lost, which cost 12 s. The likely cause is that a host whose steps are over 2 s apart forgets that it is cut off.

## What is left

The case was run again, and the host served after 43 s. It is throttled only at the reboot. Until then its history is the same as that of a host which stays fast, so no measurement could have told it to keep a
shorter chain. And P2 requires every byte to be decoded and hashed before the start. So for any build there is a speed at which 30 s are not enough, with the flag or without.

## Cost

By reasoning, a large build on a host with few cores is written to the disk more often, or always.

## Tests

`slow-scan.txt` in `internal/host/reconcile/testdata`, and `cache.TestALargeBuildOnAHostWithFewCoresHasAShortChain`.

## Attacked

Somebody else tried, in transcripts, a scan of 60 s with the controllers up, and an outage that ends during the scan. Both times the host started its build under a permit.
Another read "What is left". It shows that no rule serves every speed. It does not show that this case cannot be met, since the host takes 12 s without the flag, and a shorter chain for every build would move the limit at the cost of more writes.
A further run served after 48 s, and lost its first start too, which cost 10 s. That is not mended: a host that forgets its wait after a stall is also what keeps a frozen one from starting without a permit.
