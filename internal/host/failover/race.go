package failover

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// headStart is how long one relay has to answer before the next is dialled as well.
	headStart = 700 * time.Millisecond
	// busyHeadStart replaces it once the relay's machine has accepted the connection, and grows each time. Hosts arrive in
	// thousands, and if each began a second handshake whenever its first was slow, all would get slower.
	busyHeadStart = 3 * time.Second
	// A host in a large fan-in waits for its jitter over staggerShare before the next dial, even if the last was refused at
	// once. Otherwise, when all relays restart, every host would dial every relay, and the first to open would get them all.
	staggerShare = 8
)

// A race dials relays one after another, each with a head start on the next, and ends when one connects or all have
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
	// reached do not hold up every move. The turn is long enough for the slowest, which would otherwise lose every race.
	searching bool
}

func (l *Link) startRace(now time.Duration, relays []*api.Node, trials int) {
	l.race = &race{
		untried: relays, nextAt: now, jitter: l.jitter(l.Random()), trials: trials,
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
		r.nextAt = now + headStart + r.jitter/staggerShare
		if r.searching {
			l.avoid(l.effects.Dial.Name)
			r.nextAt = now + fleet.RelayStepTimeout
		}
	}
}

func (l *Link) loseRace(now time.Duration) {
	r := l.race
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
	r.nextAt = now + busyHeadStart*time.Duration(r.accepted) + r.jitter
}

// DialFailed says that a dial was refused, or has timed out.
func (l *Link) DialFailed(now time.Duration) {
	r := l.race
	r.pending--
	if !r.searching || r.pending == 0 {
		r.nextAt = now + r.jitter/staggerShare
	}
}
