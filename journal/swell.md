# 120,000 hosts on one machine: what broke

`fleetwave-lab swell` runs real controllers and relays under the agent's real control code. [The measurements](measurements-at-0.2.0.md)
has the figures, and this entry is how they came about. An *ask* is a request for a permit, a *summary* is what a relay
tells the leader about its hosts, and a relay's *fan-in* is the number of its hosts. A *scout* is a host that the test
runs at a high priority. The machine was often shared, so times from rehearsals are rough.

**The guess** was that the leader would break first. It had two faults, both cheap to mend:

- Each relay's summary made it decode and merge every set again: 4.5 ms under its lock, at some 500 summaries a second.
  Now unchanged sets are kept: 0.77 ms (`go test ./internal/control/rollout -bench Summary`).
- It sent every relay a status every few milliseconds, and all 50 whenever one host came or went: 139 Mbit/s in a
  rollout to 12,000 hosts. Paced, and sent only when different, that is 2.

A relay tried 50 selectors on every host whenever one fell silent. Remembering the answers took 1.3 s to 0.46
(`go test ./internal/relay/aggregate -bench Plan`).

**What really broke** was feedback. Each of these rules is right for one host, and ruinous for thousands at once.

| The loop | How it showed | The change |
|---|---|---|
| A slow handshake starts a second one, and hosts already connected are answered late | 16,000 hosts had not recovered 30 s after their relays restarted, and ran out of files | Wait longer once TCP has connected. A relay admits 64 hosts at a time. |
| An answer 3 s late means a dead relay, so the host shakes hands with the next | The first run of 120,000: 67,000 hang-ups in 10 s, then four fifths of the hosts' CPU in TLS, and no end to it | The relay says how many hosts it has, and each waits a random share of 3 ms for every one. The second run had about 1,000 in 10 s. |
| An unanswered ask is repeated in 0.5 s, so permits have expired when they arrive | 15,000 hosts on four or five shared cores took up to 98 s to start all services | Back off after two late permits, which was not enough (51 to 98 s in three runs). Also ask less often among many: 39 s, in one run. |
| A wave with no progress for 3 s takes more hosts, which sends everyone a goal and voids the permits on their way | The second run of 120,000: 699 goals for waves where 150 would do, and no rollout ended | Wait 150 µs longer for each host present. It was not enough: see below. |
| Watchers of a dead relay move to a controller, and stay | The leader grew from 96 to 512 MB | They try a second relay first, and go back after 10 s. |

One more was found by reading: hosts that reach no relay all asked the controllers for the member list at once. They now
spread that over a time that grows with the fleet. None of these waits is noticeable in a fleet of a few hundred. In a
large one they have a price: a host may take 12 s longer to leave a relay that has frozen.

**How much of this is the machine?** Some. A real host has its own cores, and a real relay would have answered in time.
But a loop that does not end when its cause has gone needs only one bad minute, so they were treated as real.

## Getting to 120,000

That much held 60,000. At 120,000 (8e62585) starting 50 services at once still ended in a rollback, after 162 s. Each row
below is one run of `fleetwave-lab swell --hosts 120000 --data /dev/shm` on 32 quiet cores, most of them under `perf
record -a -g`. Each made several changes, so none shows what one change was worth.

| | What was added | 50 services at once | One rollout | Goals to all: start, last wave, success | Every relay killed |
|---|---|--:|--:|---|--:|
| 1 | An early wave's goal goes only to its hosts. Only machines with an event are stepped. A relay answers less often. Hosts queue for a handshake outside the admission queue. | rolled back | | | |
| 2 | A host's jitter before it changes relay counts from when it was left without permits. An unchanged report is repeated in short form. Stale counts are redone a few at a time. The lab gives hosts huge pages and the lowest priority. | stopped after 70 s | | | |
| 3 | The leader skips overtaken summaries. A host in a large fan-in asks again after 3.5 s, and backs off at its first late permit. A relay lays out only its regions. | 43 s | 27 s | 3.0, 8.5, 1.8 s | +45 s |
| 4 | Reports every 4 s. Fewer batches and summaries. Hosts wait for a relay that hung up. In the lab, relays share the hosts' priority and 2 cores each, and hosts collect garbage between phases. | 31 s | 18 s | 1.5, 3.3, 1.3 s | +28 s |
| 5 | Backing off for as long as the permit took, not twice that. | 31 s | 17 s | 2.3, 2.9, 1.7 s | |
| 6 | Hosts wait only if a second relay refuses too (9232c43). | 30 s | 16 s | 1.8, 3.8, 1.8 s | +18 s |
| 7, 8 | A status names 20 of the missing, not 600 (10fd5f8). | 30, 28 s | 15, 15 s | 1.6, 3.0, 1.05 s; 1.3, 3.8, 1.04 s | +14, +17 s |

Run 3 did not finish the phase with 601 hosts off in time. In run 4 killing the leader cost 5.3 s, over the target. The
virtual machine of run 5 waited for its own host's cores a fifth of the time.

**The loops that were left.**

- *Asking again.* A waiting host asked every 1.5 s for each service. At some 0.3 ms an ask, that alone is more than the
  machine has, so every permit had expired when it came. Then the host complained, which was a report, and changed
  relay, which was a handshake: 42% of the hosts' CPU in run 1. Its jitter had been counted from when it connected, so
  it had long run out.
- *The leader's lock.* Every summary was merged as it came, and one host's going made 50 statuses stale. In runs 1 and 2
  the relays' writes to the leader timed out, with the asks queued behind them. Now a summary waits for the next step, and
  a newer one replaces it.
- *Restarting relays.* A refused host tried all 27 at once, and later shook hands again to go home. And the admission
  queue evicted its oldest connection, which was about to be served. Both were changed, so the old suspicion of that
  queue was never tested alone. At 60,000, killing every relay now costs 6.9 s, and each host loses one connection. It
  had cost 32 s, on another machine.

**Sparing hosts a goal** is safe because any goal may be late: permits keep P4 and P5, not goals. The risk was a host that
is never told. So a host is spared only goals that add others to a wave, only while it asks for no permit, and only if it
has no goal that this relay did not send. A rollback goes to all. Signing a set for each block of hosts would let every
host have every goal cheaply. It was not built: an older agent would misread it, and there would still be 120,000 checks
for a goal that changes nothing.

**Wrong guesses.**

- That relays should go before hosts in the lab, as they have machines of their own. Each message then woke a relay at
  once, a quarter of its CPU went on scheduling, and the starved hosts timed out (runs 2 and 3).
- That a host should always wait for a relay that hung up. One dead relay then cost 4.1 and 6.8 s (runs 4 and 5), against
  1.8.
- That signatures were the floor. They are a fifth of the hosts' CPU in a rollout, and 0.4 s of the machine for a goal.
  Sockets and waking threads cost as much. So hosts still share no check, and scouts show what a host with its own
  processor would see.
- That a status is small. The last success's missing hosts were in it, 550 of them, for 2,000 watchers twice a second.
  Without them the idle machine was 25% busy, not 41%.

TLS resumption was not tried. A restarted relay has lost its ticket keys, and it keeps nothing by design.

**The price.** At a relay with 4,000 hosts a dead host looks present for 12 s, the swarm hears of it some 5 s later
still, and a host takes up to 19 s to leave a frozen relay. Under 100 hosts to a relay nothing waits longer than before,
which also means that no scenario of real hosts tries these waits. Only `swell` and unit tests do.

**Still open.** An idle host costs 23 µs of a core each second, where it cost 80 on another machine, and a last wave
still fills the machine for five seconds. While hosts enrol, the member list is issued again for every 4,096 or fewer,
and checking those is a quarter of the hosts' CPU in that phase.

## Slower after the restructuring

At 9f67a15 two runs of 120,000 hosts failed the phase with 601 hosts off. Killing the leader cost 8.8 and 9.7 s, killing every relay 22
and 27 s, and the last wave's goal was timed at 12 s. There were three causes.

**The 12 s were a fault of the measurement.** It waited for the hosts of the earlier waves. Relays no longer send them a goal that changes
nothing for them, so it ended only when the goal of the success came. Timed among the hosts that the wave adds, it takes 2.1 s.

**Three computations were repeated**, at a cost that grew with the fleet (ce1120c). A relay compared two assignments for every message of
a host that had been spared a goal, the leader counted every service's hosts at every step, and a host copied its whole report. With
those mended, 32,000 hosts still took 12% more processor time than at 11320ea, of which perhaps half was the longer failover below. A
host now also reads its clock less often, and a relay leaves a host in the sets of facts that still hold. No change was measured alone
at full size. Together they bring killing every relay back to 14 s, and the phase with 601 hosts off passed three times of three.

**Every failover waited for permits that nobody held.** The first guess was load. But killing the leader cost 6.5 s against 3.7 among 32,000
hosts, and 6.3 against 3.5 among 400. The controllers' logs showed 5.1 s between a term's first entry and the next wave. That is the life of an
[extended permit](answers-and-permits.md), which a new leader had to assume that its predecessor had granted.

- *Opening a wave without waiting for the stable release's permits* would change what P4 means.
- *No extended permits during a rollout* would cut off the slow hosts for which they exist.
- *A time in the log until which they may be granted* would rest on the fleet's clock across a failover, which can jump.
- *A flag in the log* (chosen). The first request gets an ordinary permit and is told to wait, while the flag is committed. The leader
  clears it after ten seconds without a request. A term that may have lost entries sets it. A new leader waits long only if it is set.

Killing the leader of 120,000 hosts now costs 4.2 s. `model/permit.pml` got the flag later, in [a review](checker.md#a-review-of-the-tests-that-changed-with-the-judge) that found a flaw in its use.

**What is left.** Hosts use about 7% more processor time in a rollout than at 11320ea, and relays and the leader about a quarter more. Starting
all 50 services takes 2 s longer.

**The partition failed**, in its one run at full size. The machine was 99% busy, of which the hosts had 5.8 cores and the leader none, and
connections to the lab's proxy timed out. For each new connection the proxy read all the open files of three relays, some 13,000, to find
out which side it came from. Callers now share a listing. The next run of that size, at 79ee2e6, passed, on a machine that was 65% busy.

## Watchers without a leader

In that run `leaderless` failed. Ten seconds into the outage the lab's process went from 4,500 open files to its limit of 20,000, and so could not
restart the controllers. I first suspected the hosts, which may ask the controllers for the member list. But 2,000 hosts did the same, with the usual 2,000 watchers:

    bin/fleetwave-lab swell --hosts 2000 --relays 27 --phases leaderless --outage 20s

A watcher whose source had no leader tried two relays and then every controller, once a second, and kept a connection to each. That is the product's
own client, so a real outage would have put every watcher on every controller.

- *Moving the watchers to other processes* would hide that, and the proxy alone needs 20,000 files for 2,000 watchers on five controllers.
- *Only hanging up* would cost each controller 2,000 handshakes a second during an election.
- *Hanging up, and waiting* (chosen). After a round in which no source had a leader, a watcher stays with the next source for five seconds. It
  sees a new leader there at once.

That command now passes, with a peak of 8,200 files. With 120,000 hosts the phase passes too, and the rollout loses 3.6 s more than the outage.
