# 120,000 hosts on one machine: what broke

`fleetwave-lab swell` runs real controllers and relays under the agent's real control code. docs/SCALE.md has the
figures. This is how they came about. The machine was often shared, so times from rehearsals are rough.

**The guess** was that the leader would break first. It had two faults, both cheap to mend:

- Each relay's summary made it decode and merge every set again: 4.5 ms under its lock, at some 500 summaries a second.
  Now unchanged sets are kept: 0.77 ms (`go test ./internal/rollout -bench Summary`).
- It sent every relay a status every few milliseconds, and all 50 whenever one host came or went: 139 Mbit/s in a
  rollout to 12,000 hosts. Paced, and sent only when different, that is 2.

A relay tried 50 selectors on every host whenever one fell silent. Remembering the answers took 1.3 s to 0.46
(`go test ./internal/tally -bench Plan`).

**What really broke** was feedback. Each of these rules is right for one host, and ruinous for thousands at once.

| The loop | How it showed | The change |
|---|---|---|
| A slow handshake starts a second one, and hosts already connected are answered late | 16,000 hosts had not recovered 30 s after their relays restarted, and ran out of files | Wait longer once TCP has connected. A relay greets 64 hosts at a time. |
| An answer 3 s late means a dead relay, so the host shakes hands with the next | The first run of 120,000: 67,000 hang-ups in 10 s, then four fifths of the hosts' CPU in TLS, and no end to it | The relay says how many hosts it has, and each waits a random share of 3 ms for every one. The second run had about 1,000 in 10 s. |
| An unanswered ask is repeated in 0.5 s, so permits arrive dead | 15,000 hosts on four or five shared cores took up to 98 s to start all services | Back off after two late permits, which was not enough (51 to 98 s in three runs). Also ask less often among many: 39 s, in one run. |
| A wave with no progress for 3 s takes more hosts, which sends everyone a goal and voids the permits on their way | The second run of 120,000: 699 goals for waves where 150 would do, and no rollout ended | Wait 150 µs longer for each host present. **Not yet run at 120,000.** |
| Watchers of a dead relay move to a controller, and stay | The leader grew from 96 to 512 MB | They try a second relay first, and go back after 10 s. |

One more was found by reading: hosts that reach no relay all asked the controllers for the roster at once. They now
spread that over a time that grows with the fleet. None of these waits is noticeable in a fleet of a few hundred. In a
large one they have a price: a host may take 12 s longer to leave a relay that has frozen.

**How much of this is the machine?** Some. A real host has its own cores, and a real relay would have answered in time.
But a loop that does not end when its cause has gone needs only one bad minute, so they were treated as real.

**What was not done.** Hosts in one process could share one check of each signature, which is a quarter of their CPU.
Then they would not be the agent's code, so they do not. The stand-ins were not slowed to flatten the bursts either.

**Still open.** A host costs about 80 µs of a core each second when idle, and a relay about as much for it again. So 120,000
take over half of 32 cores before anything is shipped. And after every relay was killed, 60,000 hosts needed 32 s, and
about as many connections again were lost on the way. The suspect is the relay's queue for handshakes: it greets the
oldest first, and also puts out the oldest first. That was not confirmed.
