# X115. Old failures of hosts that were silent make an incident of a true verdict

Open. It is what the fix of [X81](X81-old-failures-made-an-incident.md) has left, and needs no change of leader.

## How it showed

In an attack on that fix, in the rollout package's rig. Four hosts have failures of the stable build from an outage that is over. A host reports those for five minutes. Three are silent while the first starts
a bad build. They return and fail on it, and the build is rightly barred. Then an incident begins: "now the stable one fails too" on those three, although none has failed on it again.
It does not if no host is silent, or if the leader changes after the first start. It has not been staged on real processes.

## Cause

The leader notes how the hosts stand until the first of them starts the build. It adds a host that reports later only if it took over after the first wave opened. Otherwise that host's old failures all look new.

## What is left

`gatherEvidence` could call `noteLateReporters` under every leader, once a wave is open. With that change, this bug's test and all those of the package pass. Nothing else has been run with it.
X81's cost would then apply to every host that was silent or unhealthy at the first start.

`knownbugs/run X115` shows it.
