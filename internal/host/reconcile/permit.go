package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// A host that has not asked for this long, because it had no need or was frozen, knows nothing of the controllers.
	waitForgottenAfter = 2 * time.Second

	askAgainUnanswered = 500 * time.Millisecond
	askAgainHeldBack   = 200 * time.Millisecond
	askAgainAtMost     = waitForgottenAfter - askAgainUnanswered
	// Thousands of hosts that all ask again, complain or move are what keeps their answers from coming. In a large fan-in
	// they are up to this much slower to ask again, and twice as much to do the rest.
	fanInPatience = 3 * time.Second
	// Permits that come late, one after another, mean that too many hosts are asking. Each such permit doubles a random
	// pause before the next ask. The first costs nothing, because a failover causes one too. But in a large fan-in the wait
	// for a permit measures a queue, and from the first on the next asks are spread over as long again.
	lateAfter            = fleet.PermitLife / 2
	firstQuiet, maxQuiet = 500 * time.Millisecond, 8 * time.Second
	// permitMargin is the least that must be left of a permit for it to be worth using.
	permitMargin = 100 * time.Millisecond
	maxAsks      = 16
)

type permits struct {
	asks []ask // unanswered, oldest first

	// The latest answer, and when the ask that it answers was made.
	grant     *api.Grant
	grantFrom time.Duration
	answered  *ask // that ask, until the next step has looked at the answer
	heardAt   time.Duration

	// The last ask.
	askedAt time.Duration
	epoch   uint64
	release string

	// waiting is true from an ask until a permit arrives that the host can use. No other answer ends the wait.
	waiting bool
	// inVainSince is when the wait began, or when the leader last said that it was about to change the goal.
	inVainSince time.Duration
	// downSince is since when the host has been both waiting and without anything healthy.
	downSince time.Duration
	wasServed bool // at the last step
	// standInUntil is for how long the latest permit for the stand-in shows that the host is not cut off.
	standInUntil time.Duration
	// searched is whether other regions have been tried.
	searched bool

	fanIn     uint32
	slow      bool // the latest answer took fleet.ExtendPermitsAfter or more
	late      int
	lateAt    time.Duration
	quietTill time.Duration
}

type ask struct {
	nonce            []byte
	at               time.Duration
	release, standIn string
}

// permit returns the end of a permit for the release under the present goal. If there is none, it asks.
func (m *Machine) permit(r *api.Release) (ends time.Duration, ok bool) {
	p := &m.permits
	if ends, ok := m.permitInHand(r.Id); ok {
		m.reached(ends - permitMargin)
		p.waiting = false
		return ends, true
	}
	unanswered := askAgainUnanswered
	if p.late > 1 {
		unanswered = askAgainAtMost
	}
	unanswered += p.patience()
	pause := unanswered
	if len(p.asks) == 0 {
		pause = askAgainHeldBack
	}
	if !m.served() { // Clients are waiting, so the host cannot afford to keep quiet for long.
		p.quietTill = min(p.quietTill, p.askedAt+askAgainAtMost+p.patience())
	}
	if p.epoch != m.groupEpoch() || p.release != r.Id || m.reached(max(p.askedAt+pause, p.quietTill)) {
		m.ask(r)
		m.reached(m.now + unanswered)
	}
	return 0, false
}

// groupEpoch is the epoch that a permit for this host must carry.
func (m *Machine) groupEpoch() uint64 { return fleet.GroupEpoch(m.goal, m.assigned.Group) }

func (m *Machine) permitInHand(release string) (ends time.Duration, ok bool) {
	life := fleet.Life(m.permits.grant, m.goal, fleet.Scope{Group: m.assigned.Group, Release: release})
	ends = m.permits.grantFrom + life
	return ends, life > 0 && m.now < ends-permitMargin
}

func (m *Machine) ask(r *api.Release) {
	p := &m.permits
	if !p.waiting {
		p.waiting, p.inVainSince, p.downSince = true, m.now, m.now
	}
	extended := p.slow || m.now-p.inVainSince >= fleet.ExtendPermitsAfter
	activation := func(r *api.Release) *api.Activation {
		return &api.Activation{
			Service: m.goal.Service, Group: m.assigned.Group, Release: r.Id, Epoch: m.groupEpoch(), Extended: extended,
		}
	}
	message := &api.Ask{Nonce: m.Nonce(), Activation: activation(r)}
	if standIn := m.standIn(r); standIn != nil && extended {
		message.StandIn = activation(standIn)
	}

	p.asks = p.asks[max(len(p.asks)+1-maxAsks, 0):]
	p.asks = append(p.asks, ask{nonce: message.Nonce, at: m.now, release: r.Id, standIn: message.StandIn.GetRelease()})
	p.askedAt, p.epoch, p.release = m.now, m.groupEpoch(), r.Id
	m.act(Action{Ask: message, Why: "ask for a permit for " + name(r)})
}

// Granted takes a permit, and the grant in it, whose signature has been checked. It reports whether that answers an ask
// of this machine's. The permit runs from the ask, however late it comes.
func (m *Machine) Granted(permit *api.Permit, grant *api.Grant) bool {
	p := &m.permits
	i := slices.IndexFunc(p.asks, func(a ask) bool { return slices.Equal(a.nonce, permit.GetNonce()) })
	if i < 0 || !fleet.Answers(grant, p.asks[i].nonce, permit.GetPath()) {
		return false
	}
	p.grant, p.grantFrom, p.answered = grant, p.asks[i].at, &p.asks[i]
	p.asks = p.asks[i+1:]
	return true
}

// reviewPermits begins each step. It brings up to date for how long the host has been waiting for a permit.
func (m *Machine) reviewPermits() {
	p := &m.permits
	if m.now-max(p.askedAt, p.quietTill) > waitForgottenAfter+p.patience() {
		p.waiting = false
	}
	if p.wasServed || m.served() {
		p.downSince = m.now
	}
	p.wasServed = m.served()
	if p.answered != nil {
		m.reviewAnswer(p.answered)
		p.answered = nil
	} else if m.now-p.heardAt > 2*maxQuiet {
		p.slow, p.late, p.quietTill = false, 0, 0
	}
}

func (m *Machine) reviewAnswer(a *ask) {
	p, took := &m.permits, m.now-a.at
	p.heardAt, p.slow = m.now, took >= fleet.ExtendPermitsAfter

	ends, usable := m.permitInHand(a.release)
	if usable {
		p.waiting = false
	} else if slices.Contains(p.grant.Changing, m.goal.Service) {
		p.inVainSince = m.now
	}
	if _, ok := m.permitInHand(a.standIn); ok {
		p.standInUntil = m.now + fleet.CutOffAfter
	}

	switch {
	case took < lateAfter, usable && ends-m.now > fleet.PermitLife-lateAfter:
		p.late, p.quietTill = 0, 0
	case a.at >= p.lateAt: // or else it was held up along with the last
		spread := fleet.ForFanIn(p.fanIn, min(took, maxQuiet))
		if p.late, p.lateAt = p.late+1, m.now; p.late > 1 {
			spread += doubled(firstQuiet, p.late-2, maxQuiet)
		}
		p.quietTill = m.now + spread*time.Duration(a.nonce[0])/256
	}
}

func (p *permits) patience() time.Duration { return fleet.ForFanIn(p.fanIn, fanInPatience) }

// Among says how many hosts share the relay.
func (m *Machine) Among(fanIn uint32) { m.permits.fanIn = fanIn }

// Reconnected says that asks made so far were probably lost, and that a new one would not be.
func (m *Machine) Reconnected() { m.permits.release = "" }

// Searched says whether the host's Search is done.
func (m *Machine) Searched(done bool) { m.permits.searched = done }

// askedInVain is for how long the host has been asking, with neither a permit nor word that one is being held back.
func (m *Machine) askedInVain() time.Duration {
	if !m.permits.waiting {
		return 0
	}
	return m.permits.askedAt - m.permits.inVainSince
}

// overdue reports whether the host has been down for so long that no reason to go on waiting counts.
func (m *Machine) overdue() bool {
	return m.permits.waiting && m.reached(m.permits.downSince+fleet.CutOffAtLatest)
}

// starved reports whether the host has waited long enough for a permit for the release that it wants. The time in which it
// was healthy does not count, since it then asked neither for a stand-in nor in other regions.
func (m *Machine) starved() bool {
	return min(m.askedInVain(), m.permits.askedAt-m.permits.downSince) >= fleet.CutOffAfter || m.overdue()
}

// cutOff reports whether the host can get no permit for anything, from anywhere.
func (m *Machine) cutOff() bool {
	return m.starved() && (m.permits.searched || m.overdue()) && !m.standInPermitted()
}

func (m *Machine) standInPermitted() bool { return m.now < m.permits.standInUntil }

// Need says what the service wants of the host's Search.
func (m *Machine) Need() Need {
	switch {
	case m.want == nil || m.served() || m.lastGood() == nil:
		return NeedsNothing
	case m.askedInVain() >= fleet.SearchAfter+m.permits.patience():
		return NeedsMoreRelays
	}
	return NeedsItsRelays
}

// Stranded reports whether clients are waiting on a permit that the present relay does not bring.
func (m *Machine) Stranded() bool { return !m.served() && m.ignored() }

func (m *Machine) ignored() bool { return m.askedInVain() >= fleet.SearchAfter+2*m.permits.patience() }

// whyNoPermit completes "waiting for a permit, but".
func (m *Machine) whyNoPermit() string {
	if p := &m.permits; p.heardAt > p.inVainSince && m.now-p.heardAt < 2*maxQuiet {
		return "the leader's answers come too late or permit nothing"
	}
	return "no controller answers"
}
