package failover

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// attemptDelay is how long one relay has to answer before the next is dialled as well.
	attemptDelay = 700 * time.Millisecond
	// busyAttemptDelay replaces it once the relay's machine has accepted the connection, and grows each time. Hosts arrive in
	// thousands, and if each began a second handshake whenever its first was slow, all would get slower.
	busyAttemptDelay = 3 * time.Second
	// A host in a large fan-in waits for its jitter over staggerShare before the next dial, even if the last was refused at
	// once. Otherwise, when all relays restart, every host would dial every relay, and the first to open would get them all.
	staggerShare = 8
	// A search takes the relays in this many batches. Those of a batch wait for their answers together, so relays that are out of reach
	// cost a round no more however many there are.
	batchesPerRound = 16
)

// A race dials relays one after another, each a little before the next, and ends when one connects or all have
// failed. The host keeps its present connection meanwhile.
type race struct {
	untried []*api.Node
	nextAt  time.Duration
	// pending counts the dials that are under way, and accepted those whose machine has taken the connection.
	pending, accepted int
	jitter            time.Duration
	// trials is passed on to the connection that wins.
	trials int
	// refreshOnFailure says whether to ask for the member list if no relay connects.
	refreshOnFailure bool
	// searching says that moving has not yet found a leader. Each relay then has one turn in a round, so that those which cannot be
	// reached do not hold up every move. The turn is long enough for the slowest, which would otherwise lose every race:
	// a relay stays in its batch until it has connected, or until the rest of the batch has been silent for that long.
	searching bool
	// dialled has the relays of the present batch that this race has dialled.
	dialled []*api.Node
	began   time.Duration
}

func (l *Link) startRace(now time.Duration, relays []*api.Node, trials int) {
	l.race = &race{
		untried: relays, began: now, nextAt: now, jitter: l.jitter(l.Random()), trials: trials,
		refreshOnFailure: trials == 0 && (len(relays) == 0 || l.failures > 0) && now >= l.memberListAt,
	}
	if l.race.refreshOnFailure {
		l.postponeMemberList(now)
	}
}

func (l *Link) advanceRace(now time.Duration) {
	switch r := l.race; {
	case len(r.untried) == 0 && r.pending == 0:
		l.loseRace(now)
	case len(r.untried) > 0 && now >= r.nextAt:
		l.effects.Dial = r.untried[0]
		r.untried = r.untried[1:]
		r.pending++
		r.nextAt = now + attemptDelay + r.jitter/staggerShare
		if r.searching {
			r.nextAt = now + l.joinBatch(l.effects.Dial)
		}
	}
}

// joinBatch takes note of a search's dial, and returns how long to wait before the next.
func (l *Link) joinBatch(relay *api.Node) time.Duration {
	r, size := l.race, (len(l.Relays())+batchesPerRound-1)/batchesPerRound
	if len(r.dialled) >= l.leftInBatch {
		l.endBatch()
		l.leftInBatch = size
	}
	if r.dialled = append(r.dialled, relay); len(r.dialled) < l.leftInBatch {
		return fleet.RelayStepTimeout / time.Duration(max(size, 1))
	}
	return fleet.RelayStepTimeout
}

func (l *Link) endBatch() {
	for _, relay := range l.race.dialled {
		l.avoid(relay.Name)
	}
	l.race.dialled, l.leftInBatch = nil, 0
}

func (l *Link) loseRace(now time.Duration) {
	r := l.race
	l.endBatch()
	l.race = nil
	l.effects.RefreshMemberList = r.refreshOnFailure
	if l.mayBeRestart {
		l.mayBeRestart, l.avoided = false, nil
		l.dialAt = now + l.jitter(l.jitterShare)/RestartShare
		return
	}
	l.effects.Unreachable = l.failures == 1 && r.trials == 0
	if c := l.current; c != nil {
		c.trials = min(c.trials, r.trials)
	}
	l.pause(now)
}

func (l *Link) endRace() {
	l.race = nil
	l.effects.AbandonDials = true
}

// Dialling reports whether a race is on. Accepted, Connected and DialFailed may be called only then.
func (l *Link) Dialling() bool { return l.race != nil }

// Accepted says that a dialled relay's machine has taken the connection, and the handshake has begun.
func (l *Link) Accepted(now time.Duration) {
	r := l.race
	r.accepted++
	r.nextAt = now + busyAttemptDelay*time.Duration(r.accepted) + r.jitter
}

// DialFailed says that a dial was refused, or has timed out.
func (l *Link) DialFailed(now time.Duration) {
	r := l.race
	r.pending--
	if !r.searching || r.pending == 0 {
		r.nextAt = now + r.jitter/staggerShare
	}
}
