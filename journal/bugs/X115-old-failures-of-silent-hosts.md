# X115. Old failures of hosts that were silent made an incident of a true verdict

Fixed. It is what the fix of [X81](X81-old-failures-made-an-incident.md) had left, and needs no change of leader.

## How it showed

In an attack on that fix, in the rollout package's rig. Four hosts have failures of the stable build from an outage that is over. A host reports those for five minutes. Three are silent while the first starts
a bad build. They return and fail on it, and the build is rightly barred. Then an incident begins: "now the stable one fails too" on those three, although none has failed on it again.
It does not if no host is silent, or if the leader changes after the first start. It has not been staged on real processes.

## Cause

The leader noted how the hosts stood until the first of them started the build. It added a host that reported later only if it had taken over after the first wave opened. Otherwise that host's old failures all looked new.

## Fix

There is one rule for every leader and every host, which replaces X81's. A host is compared with its last report that the leader noted before the first start. If there is none, it is compared with its first report since,
whatever that says. Only the incident after a verdict depends on this, so no verdict or bar changes. Neither does the log.

The obvious fix, to apply X81's rule under every leader, was tried and dropped. That rule waited for a host to be healthy, and forgot a host that fell silent. So it took a true outage for an old one if the host was down,
or briefly silent, when the outage began, and a sound commit kept the blame.

## Cost

The leader cannot date the failures in a host's first report, and takes them for old. If a host was silent from before the rollout, an outage during its silence no longer begins an incident after the verdict.
Its next failure does (for a count of 20, see X150). The same has always held for failures from before the first start on a host that was not silent.

Doubt goes the other way for a host that falls silent during the rollout: all that it has counted since its last report is news.

## Tests

`rollout.TestOnlyNewFailuresOfHostsThatWereAwayMakeAnIncidentOfAVerdict` has five cases. The two with old failures fail without the fix, and the two that begin to fail do so with the obvious one.
The test that first showed the bug passes, and so do X81's.

`explore --with outages` gave the same figures before and after, on 150 seeds from 124000000: 143 incidents, 301 culprits, 63 reverts, 16 excused bars and no violation.
So those seeds show no harm, but probably never meet the case.

## Attacked

Somebody else confirmed that two cases fail without the fix, and by reading that no verdict or bar depends on it. An outage can explain an accuser's failures only if it goes on after that host's first report, and then the count rises.
The exception is a count of 20, and there the fix hid a true outage that used to show. That is [X150](X150-an-outage-that-no-count-shows.md), which is fixed.
