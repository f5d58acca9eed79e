# The lab

The problem: every figure and most checks rest on the lab, so it must not flatter, must leave nothing behind, and must
see the fleet from outside. [docs/LAB.md](../internal/lab/README.md) says how it works. This says why.

## Choices

**The lab starts itself again, in namespaces of its own.** The ordinary client then works unchanged from the shipper's
place, and when the lab dies the kernel removes every process, mount and link. Named namespaces (`ip netns`) would
outlive a `kill -9`. `TestAKilledLabLeavesNothing` holds this.

**Netlink, not `ip` and `tc`.** Nothing for users to install, and quick: 460 machines are made in under 5 s,
the controllers' first election included.

**A small init for each node.** A supervisor outlives its agent, so "this host's processes" is not a process group. A
subreaper makes it a tree again, with root or without.

**The server is a script that calls the lab's binary.** A Go server in every build would add megabytes that never change.
They would flatter deltas and blur the copies.

**Programs check a sample at the start, and everything at the end.** Reading 200 MB on 144 hosts at the moment of the
switch would be timed as Fleetwave's. Where a fault can damage a disk, every start reads it all.

**A power cut is ext4's own shutdown call**, on a loop device, as the kernel's tests do it. A plain kill keeps unsynced
writes, and so tests nothing about syncing. `TestADiskLosesWhatWasNotSyncedAndFillsUp` shows that this one loses them.

**The liar is a go-between, not an impostor.** A process that took a host's place would keep that host from its goal,
and in a fleet under 200 no rollout could then succeed. Swarm links carry pieces both ways, so the lab must catch the
calls that the host makes as well as those that it takes. A routing rule in the host's namespace does that.

**The first build is full size.** A small one would start the clock sooner, but would spare the stores the work of
looking for a delta, and a rollback the work of verifying. The links run 4 times faster for it.

## What went wrong

**Bytes went round the uplinks.** libtorrent's first run showed `store_copies` of 0. Racks' bridges share a namespace
with their router, and Linux answers ARP for any of its addresses on any interface. So whichever node asked first learnt
the bridge's address, and all that it sent skipped the uplink's limit and counters. My first network test only had
counters for bytes coming in, and passed. Bridges now have ARP off, and the test has a store speak first. Runs before the
fix had unlimited links out of racks and stores, and are void.

**A partition blinded the lab.** It sits with the shipper. With that region cut off it saw no status, called the ending
unknown for 40 s, and worked out 658 CPU s/GB from the few hosts that it had heard of. It now reads each controller from
that controller's own namespace. Orders still cross the network.

**`all_staged_s` came before `staged_s`** (2.8 s and 9.2 s, in `every-fault`). A partition had just made the slow hosts
unreachable, so the count of bytes stopped at 0.85 copies a host. A host that is back before the ending now counts.

**The computer ran out of process IDs.** The first `stragglers` run rolled a sound build back, with 118 failed requests:
programs and supervisors died for want of a thread. Supervisors saw 32 cores and had about 17 threads each, and other labs were
running. Supervisors now take their agent's `GOMAXPROCS`, and large fleets get 2.

**A broken binary cost five minutes.** Controllers ended at once, and the lab patiently started them again. A node that
ends while the fleet is starting now fails the run.
