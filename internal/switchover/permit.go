package switchover

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// CutOffAfter is how long a host's asks must go unanswered before it takes itself to be cut off. It outlasts an
	// election, or a move to another relay.
	CutOffAfter = 6 * time.Second

	// strandedAfter is when it is worth trying another relay.
	strandedAfter = 2 * time.Second
	// A host that has not asked for this long, because it had no need or was frozen, knows nothing of the controllers.
	silenceForgottenAfter = 2 * time.Second

	askAgainUnanswered = 500 * time.Millisecond
	askAgainHeldBack   = 200 * time.Millisecond
	askAgainAtMost     = silenceForgottenAfter - askAgainUnanswered
	// Thousands of hosts that all ask again, complain or move are what keeps their answers from coming. In a large herd
	// they are up to this much slower to ask again, and twice as much to do the rest.
	herdPatience = 3 * time.Second
	// Permits that come late, one after another, mean that too many hosts are asking. Each such permit doubles a random
	// pause before the next ask. The first costs nothing, because a failover causes one too. But in a large herd the wait
	// for a permit measures a queue, and from the first on the next asks are spread over as long again.
	lateAfter            = fleet.PermitLife / 2
	firstQuiet, maxQuiet = 500 * time.Millisecond, 8 * time.Second
	// permitMargin is the least that must be left of a permit for it to be worth using.
	permitMargin = 100 * time.Millisecond
	maxAsks      = 16
)

type permits struct {
	asks []ask // unanswered, oldest first

	grant *api.Grant
	ends  time.Duration

	// The last ask.
	askedAt time.Duration
	epoch   uint64
	release string

	silentSince time.Duration // the last answer, or the first of the unanswered asks if that was later

	herd      uint32
	answered  *ask // until the next step has seen how long it took
	late      int
	lateAt    time.Duration
	quietTill time.Duration
}

type ask struct {
	nonce []byte
	at    time.Duration
}

// permit returns the end of a permit for the release under the present goal. If there is none, it asks.
func (m *Machine) permit(r *api.Release) (ends time.Duration, ok bool) {
	p := &m.permits
	if fleet.Allows(p.grant, m.goal, r.Id) && !m.reached(p.ends-permitMargin) {
		return p.ends, true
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
	if p.epoch == m.goal.Epoch && p.release == r.Id && !m.reached(max(p.askedAt+pause, p.quietTill)) {
		return 0, false
	}

	if len(p.asks) == 0 || m.now-p.askedAt > silenceForgottenAfter+p.patience() {
		p.silentSince = m.now
	}
	nonce := m.Nonce()
	p.asks = append(p.asks[max(len(p.asks)+1-maxAsks, 0):], ask{nonce, m.now})
	p.askedAt, p.epoch, p.release = m.now, m.goal.Epoch, r.Id
	m.reached(m.now + unanswered)
	m.act(Action{
		Ask: &api.Ask{Nonce: nonce, Activation: &api.Activation{Service: m.goal.Service, Release: r.Id, Epoch: m.goal.Epoch}},
		Why: "ask for a permit for " + name(r),
	})
	return 0, false
}

// Granted takes a permit, and the grant in it, whose signature has been checked. It reports whether that answers an ask
// of this machine's. The permit runs from the ask, however late it comes.
func (m *Machine) Granted(permit *api.Permit, grant *api.Grant) bool {
	p := &m.permits
	i := slices.IndexFunc(p.asks, func(a ask) bool { return slices.Equal(a.nonce, permit.GetNonce()) })
	if i < 0 || !fleet.Answers(grant, p.asks[i].nonce, permit.GetPath()) {
		return false
	}
	p.grant, p.ends, p.answered = grant, p.asks[i].at+fleet.PermitLife, &p.asks[i]
	p.asks = p.asks[i+1:]
	return true
}

func (p *permits) backOff(now time.Duration) {
	switch a := p.answered; {
	case a == nil && now-p.lateAt > 2*maxQuiet, a != nil && now-a.at < lateAfter:
		p.late, p.quietTill = 0, 0
	case a != nil && a.at >= p.lateAt: // or else it was held up along with the last
		spread := fleet.ForHerd(p.herd, min(now-a.at, maxQuiet))
		if p.late, p.lateAt = p.late+1, now; p.late > 1 {
			spread += doubled(firstQuiet, p.late-2, maxQuiet)
		}
		p.quietTill = now + spread*time.Duration(a.nonce[0])/256
	}
	if p.answered != nil {
		p.answered, p.silentSince = nil, now
	}
}

func (p *permits) patience() time.Duration { return fleet.ForHerd(p.herd, herdPatience) }

// Among says how many hosts share the relay.
func (m *Machine) Among(herd uint32) { m.permits.herd = herd }

// Reconnected says that asks made so far were probably lost, and that a new one would not be.
func (m *Machine) Reconnected() { m.permits.release = "" }

// silence is for how long the host has been asking in vain.
func (m *Machine) silence() time.Duration {
	p := &m.permits
	if len(p.asks) == 0 || m.now-p.askedAt > silenceForgottenAfter+p.patience() {
		return 0
	}
	return p.askedAt - p.silentSince
}

func (m *Machine) cutOff() bool { return m.silence() >= CutOffAfter }

// Stranded reports whether clients are waiting on a permit that the present relay does not bring.
func (m *Machine) Stranded() bool { return !m.served() && m.ignored() }

func (m *Machine) ignored() bool { return m.silence() >= strandedAfter+2*m.permits.patience() }
