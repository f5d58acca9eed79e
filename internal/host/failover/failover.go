// Package failover decides which relay a host is connected to: when to give up on one, which to try next, and when to
// go back to a preferred one.
//
// It is a pure state machine. Events and the time on the host's boot clock go in, and Effects come out.
package failover

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

const (
	// The pause before dialling again doubles with each failure.
	firstRedial, maxRedial = 100 * time.Millisecond, 2 * time.Second
	// How long a host stays with a relay that has no leader. It outlasts an election, and doubles while moving does not help.
	firstPatience, maxPatience = 4 * time.Second, 30 * time.Second
	// urgentPatience is how long a relay has to bring a permit to a host whose clients are waiting for one. A move
	// loses the answers that are on their way, so it must cover the longest round trip.
	urgentPatience = fleet.RelayStepTimeout
	// A new connection's first answer may take up to this many doublings of fleet.ReportAckTimeout.
	maxAckDoublings = 2
	// How long a host stays away from its preferred relay. It doubles while that relay stays broken.
	firstBackoff, maxBackoff = 15 * time.Second, 5 * time.Minute
	// With these, 120,000 hosts that can reach no relay make about a thousand calls a second to the controllers.
	memberListGapPerHost, maxMemberListGap = 20 * time.Millisecond, 10 * time.Minute

	// A slow relay may only be busy. If its thousands of hosts all left at once, their handshakes would make the next
	// relay slower still. So in a large fan-in each host adds a random part of maxJitter to every wait.
	maxJitter = 7 * time.Second
	// If one relay hangs up and the next refuses, all of them may be restarting. A host in a large fan-in then waits for
	// its jitter over RestartShare, and starts again with its preferred relay. That spreads the handshakes, and saves a move.
	RestartShare = 4
	// Returning to a preferred relay is never urgent, and after a restart the whole fleet has it to do, so it gets more jitter.
	jittersPerBackoff = 10
	// If the first move finds no leader, there may be none, and the whole fleet may be moving too. So the second is spread over this many
	// jitters. The hosts then stay apart, and later moves need no more. If they waited as long as for a return, that would start the search again.
	jittersOfSecondMove = 6
	// A return starts the search for a leader again. With more relays than this, that would lose too much of a rollback's ten minutes.
	fewRelays = 5
	// This many moves go from region to region. After them each relay gets a turn, since it may be the only one that hears a leader.
	movesByRegion = 4
	// A search of more relays than this then stays with each for less time, so that a round of them takes no longer: about six minutes.
	relaysAtFullPatience = 8
)

// Config is what a Link needs to know.
type Config struct {
	Host *api.Node
	// Relays returns the fleet's relays, in a slice that the Link may reorder.
	Relays func() []*api.Node
	// Random returns a number that is at least 0 and less than 1.
	Random func() float64
}

// A Link is a host's connection to one relay at a time. Step must follow every event.
type Link struct {
	Config
	// current is nil while the host has no connection, and race is nil unless it is dialling.
	current *connection
	race    *race
	// effects collects what events have decided, until the next Step.
	effects Effects

	// fanIn is the most hosts that any relay has said it has.
	fanIn uint32
	// jitterShare, from 0 to 1, is drawn afresh for each connection.
	jitterShare float64
	// unblockedAt is when the host was last seen not to be waiting for a permit that its clients need.
	unblockedAt time.Duration

	// These are the earliest times at which to dial again, and to ask the controllers for the member list.
	dialAt, memberListAt time.Duration
	// mayBeRestart says that the relay of a large fan-in has hung up, and no other has been tried since.
	mayBeRestart bool
	// avoided names the relays that have failed, the latest last. They are tried after all the others.
	avoided []string
	// leftInBatch is how many of the relays that come first in that order are left of a search's batch.
	leftInBatch int
	// failures and moves count since the last good answer, and returns since the host was last on its preferred relay.
	failures, moves, returns int
	// unanswered counts the connections that were given up before their first answer, since one last answered in the usual time.
	unanswered int
}

type connection struct {
	relay *api.Node
	since time.Duration
	// sought is how long the race for it took.
	sought time.Duration
	// reportGap is the longest gap between reports. It is zero until the relay has spoken.
	reportGap time.Duration
	// leaveAt is when to give up on a relay that has no leader. It is zero if the relay has one.
	leaveAt time.Duration
	// returnAt is when to look for a relay that the host prefers to this one.
	returnAt time.Duration
	// trials is positive if the host left a working relay by choice, and has had no good answer from this one yet. It
	// then leaves a relay that has no leader at once, up to this many times.
	trials int
}

// A Situation is what a Link needs to know of its host at each step.
type Situation struct {
	// HeardAt is when the connection was made, or last brought a message.
	HeardAt time.Duration
	// Blocked says that some service has clients waiting, and needs a permit before it can serve them.
	Blocked bool
	// Searching says that the host is asking the other relays for a permit over spare connections. A move could then
	// find nothing more. It would lose answers, and close the spare connection to the relay that it moved to.
	Searching bool
}

// Effects are what a Step asks of the driver, in this order.
type Effects struct {
	// Disconnect closes the connection, because the relay has stopped answering.
	Disconnect bool
	// AbandonDials cancels every dial that has not completed.
	AbandonDials bool
	// Dial starts a connection to one more relay. Report on it with Accepted, and then Connected or DialFailed.
	Dial *api.Node
	// RefreshMemberList asks the controllers whether there are other relays.
	RefreshMemberList bool
	// Unreachable is set once when the host has repeatedly failed to reach any relay.
	Unreachable bool
	// Wake is when to step again if nothing happens first. Zero means never.
	Wake time.Duration
}

// Step returns what is to be done now.
func (l *Link) Step(now time.Duration, host Situation) Effects {
	if l.current != nil && now >= l.silentAt(host) {
		if l.current.reportGap == 0 {
			l.unanswered++
		}
		l.Lost(now, false)
		l.effects.Disconnect = true
	}
	if !host.Blocked {
		l.unblockedAt = now
	}
	if l.race == nil && now >= l.dialAt {
		l.considerDialling(now, host)
	}
	if l.race != nil {
		l.advanceRace(now)
	}

	out := l.effects
	l.effects = Effects{}
	wakeBy := func(at time.Duration) {
		if at > now && (out.Wake == 0 || at < out.Wake) {
			out.Wake = at
		}
	}
	wakeBy(l.dialAt)
	if l.race != nil {
		wakeBy(l.race.nextAt)
	}
	if c := l.current; c != nil {
		wakeBy(l.silentAt(host))
		wakeBy(c.leaveAt)
		wakeBy(c.returnAt)
	}
	return out
}

// silentAt is when the relay will have left a report unanswered for too long. The first report is sent on connecting. If
// moving has not helped, the host's own link may be slow, so it waits longer for that answer. Later ones overlap, and need no more time.
func (l *Link) silentAt(host Situation) time.Duration {
	timeout := fleet.ReportAckTimeout
	if l.current.reportGap == 0 {
		timeout <<= min(l.unanswered, maxAckDoublings)
	}
	return host.HeardAt + l.current.reportGap + timeout + l.jitter(l.jitterShare)
}

// considerDialling starts a race if there is no connection, or a reason to want another.
func (l *Link) considerDialling(now time.Duration, host Situation) {
	c := l.current
	switch {
	case c == nil && l.mayBeRestart:
		relays := l.Preferred()
		l.startRace(now, relays[:min(len(relays), 1)], 0)
	case c == nil:
		l.startRace(now, l.Preferred(), 0)
	case host.Searching:
	case c.trials > 0 && c.leaveAt != 0:
		l.avoid(c.relay.Name)
		l.startRace(now, l.betterRelays(), c.trials-1)
	case l.blockedTooLong(now) || c.leaveAt != 0 && now >= c.leaveAt:
		l.moveOn(now)
	case now >= c.returnAt:
		l.tryToReturn(now)
	}
}

// blockedTooLong includes the jitter, since among thousands of hosts permits are late for all at once.
func (l *Link) blockedTooLong(now time.Duration) bool {
	return now > l.unblockedAt && now > max(l.current.since+urgentPatience, l.unblockedAt)+l.jitter(l.jitterShare)
}

func (l *Link) moveOn(now time.Duration) {
	c := l.current
	// Whatever cuts one relay off from the leader probably cuts off its whole region. A slow relay says nothing of the others.
	for _, relay := range l.Preferred() {
		if c.leaveAt != 0 && l.moves < movesByRegion && relay.Region == c.relay.Region {
			l.avoid(relay.Name)
		}
	}
	l.moves++
	l.avoid(c.relay.Name)
	l.startRace(now, l.betterRelays(), 0)
	l.race.searching = c.leaveAt != 0 && l.moves > 1
}

func (l *Link) tryToReturn(now time.Duration) {
	l.current.returnAt = now + l.backoff()
	if l.current.leaveAt != 0 && l.moves > 0 && len(l.Relays()) > fewRelays {
		return // The search comes round to the preferred relay too.
	}
	l.avoided = nil
	better := l.betterRelays()
	if len(better) == 0 {
		l.returns = 0
		return
	}
	l.returns++
	trials := len(better)
	if l.current.leaveAt != 0 {
		trials = 1 // The present relay has no leader either, so there may be none to find.
	}
	l.startRace(now, better, trials)
}

// Connected says that a dial has succeeded. The new connection replaces the present one.
func (l *Link) Connected(now time.Duration, relay *api.Node) {
	l.jitterShare = l.Random()
	l.leftInBatch = max(l.leftInBatch-1, 0)
	l.current = &connection{relay: relay, since: now, sought: now - l.race.began, returnAt: now + l.backoff(), trials: l.race.trials}
	l.mayBeRestart = false
	l.endRace()
}

// Received takes a message that has come over the present connection.
func (l *Link) Received(now time.Duration, m *api.RelayToHost) {
	c := l.current
	if c.reportGap == 0 && now < c.since+fleet.ReportAckTimeout {
		l.unanswered = 0
	}
	l.fanIn = max(l.fanIn, m.FanIn)
	c.reportGap = max(c.reportGap, fleet.ReportGap(m.FanIn))
	switch {
	case m.Leaderless && c.trials > 0:
		c.leaveAt = now
	case m.Leaderless && c.leaveAt == 0:
		c.leaveAt = now + l.patience()
	case fleet.ImpliesLeader(m):
		c.leaveAt, c.trials = 0, 0
		l.failures, l.moves = 0, 0
	}
}

// Lost says that the present connection has ended, and whether it was the relay that closed it.
func (l *Link) Lost(now time.Duration, hungUp bool) {
	l.mayBeRestart = hungUp && l.failures == 0 && l.jitter(0) > 0
	l.avoid(l.current.relay.Name)
	l.current = nil
	l.pause(now)
	l.postponeMemberList(now)
	l.endRace() // It was for a better relay, and now any will do.
}

// MemberListChanged brings forward the search for a better relay, since there may be a new one.
func (l *Link) MemberListChanged(now time.Duration) {
	if c := l.current; c != nil {
		c.returnAt = min(c.returnAt, now+l.doubled(time.Second, 0, time.Second))
	}
}

// FanIn returns the most hosts that any relay has said it has.
func (l *Link) FanIn() uint32 { return l.fanIn }

// HasLeader reports whether the host is connected to a relay that, as far as it knows, hears a leader.
func (l *Link) HasLeader() bool { return l.current != nil && l.current.leaveAt == 0 }

// ReportGap returns the longest gap between reports on the present connection.
func (l *Link) ReportGap() time.Duration { return max(l.current.reportGap, fleet.ReportEvery) }

// MaxJitter returns the most that this host adds to a wait, given its fan-in.
func (l *Link) MaxJitter() time.Duration { return l.jitter(1) }

// Preferred returns the relays in the order in which this host would try them: those of its own region first, and
// within that by a hash of both names. Hosts thus spread evenly, so do the hosts of a relay that dies, and a new relay
// takes only its share.
func (l *Link) Preferred() []*api.Node {
	relays := l.Relays()
	rank := make(map[*api.Node]uint64, len(relays))
	for _, relay := range relays {
		sum := sha256.Sum256([]byte(l.Host.Name + " " + relay.Name))
		rank[relay] = binary.BigEndian.Uint64(sum[:]) >> 1
		if relay.Region != l.Host.Region {
			rank[relay] |= 1 << 63
		}
	}
	failed := make(map[string]int, len(l.avoided))
	for i, name := range l.avoided {
		failed[name] = i + 1
	}
	slices.SortFunc(relays, func(a, b *api.Node) int {
		return cmp.Or(cmp.Compare(failed[a.Name], failed[b.Name]), cmp.Compare(rank[a], rank[b]))
	})
	return relays
}

// betterRelays returns those that the host prefers to its present one.
func (l *Link) betterRelays() []*api.Node {
	relays := l.Preferred()
	if i := slices.IndexFunc(relays, func(r *api.Node) bool { return r.Name == l.current.relay.Name }); i >= 0 {
		return relays[:i]
	}
	return relays
}

func (l *Link) avoid(relay string) {
	l.avoided = append(slices.DeleteFunc(l.avoided, func(name string) bool { return name == relay }), relay)
}

func (l *Link) pause(now time.Duration) {
	l.dialAt = now + l.doubled(firstRedial, l.failures, maxRedial)/2
	l.failures++
}

// postponeMemberList keeps a whole fleet that has lost its relays from calling the controllers at once. A host's number
// is the size of the fleet when it enrolled, so in a small fleet nobody waits for long.
func (l *Link) postponeMemberList(now time.Duration) {
	spread := min(time.Duration(l.Host.Number)*memberListGapPerHost, maxMemberListGap)
	l.memberListAt = now + l.upTo(time.Second+spread)
}

// jitter is how much longer than the minimum this host tolerates a poor relay. It is zero in a small fan-in.
func (l *Link) jitter(share float64) time.Duration {
	return fleet.AckInterval(l.fanIn) + fleet.ForFanIn(l.fanIn, time.Duration(share*float64(maxJitter)))
}

// patience is how long the host stays with a relay that has no leader.
func (l *Link) patience() time.Duration {
	jitter := l.jitter(l.jitterShare)
	stay := l.doubled(firstPatience, l.moves, maxPatience)
	switch {
	case l.moves == 1:
		return stay + jittersOfSecondMove*jitter
	case l.moves < movesByRegion:
		return stay + jitter
	}
	turn := (stay + jitter) * relaysAtFullPatience / time.Duration(max(len(l.Relays()), relaysAtFullPatience))
	return max(turn-l.current.sought, 0)
}

// backoff is how long the host stays with a relay before it looks for a better one.
func (l *Link) backoff() time.Duration {
	return l.doubled(firstBackoff, l.returns, maxBackoff) + jittersPerBackoff*l.jitter(l.jitterShare)
}

// doubled doubles base the given number of times, up to limit, and adds up to half as much again at random.
func (l *Link) doubled(base time.Duration, times int, limit time.Duration) time.Duration {
	d := backoff.Doubled(base, times, limit)
	return d + l.upTo(d/2)
}

func (l *Link) upTo(d time.Duration) time.Duration { return time.Duration(l.Random() * float64(d)) }
