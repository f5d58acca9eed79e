package aggregate

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A Host is one connection from a host.
type Host struct {
	node  *api.Node // from its certificate
	gone  bool
	woken bool

	newest     *api.Report
	report     *api.Report // the same, until it expires
	reportedAt time.Duration
	parts      []*part

	unanswered     bool // a report is
	quietUntil     time.Duration
	fanIn          uint32 // the most that it has been told
	sentMemberList *api.Signed
	asks           int // waiting, in a batch, or in permits
	permits        []*api.Permit
}

// A part is a host's part in a service that selects it, or that it has reported on.
type part struct {
	service *service
	member  bool
	said    *api.ServiceReport // as it stands in the service's sum

	sentEpoch      uint64
	sentAssignment *api.Assignment // what the goal of that epoch asked of this host
	sentChallenge  *challenge
	place          placeID            // of the newest neighbourhood, sent or not
	unsentPlace    *api.Neighbourhood // nil once sent
}

func (h *Host) part(s *service) *part {
	if i := slices.IndexFunc(h.parts, func(p *part) bool { return p.service == s }); i >= 0 {
		return h.parts[i]
	}
	return nil
}

func (h *Host) takePart(s *service) *part {
	p := h.part(s)
	if p == nil {
		p = &part{service: s}
		h.parts = append(h.parts, p)
	}
	return p
}

// enlist notes whether the service's goal selects the host.
func (r *Relay) enlist(h *Host, s *service) {
	if fleet.Member(s.goal, h.node) {
		h.takePart(s).member = true
	} else if p := h.part(s); p != nil {
		p.member, p.place, p.unsentPlace = false, placeID{}, nil
	}
}

// Admit turns away a host whose number the directory gives to another, as it may after a restore. The two would push
// each other out, and each be counted as the other.
func (r *Relay) Admit(node *api.Node) error {
	if int(node.Number) < len(r.fleet.hosts) {
		if owner := r.fleet.hosts[node.Number]; owner != nil && owner.Name != node.Name {
			return fmt.Errorf("its number belongs to %s: empty its identity folder and enrol it again", owner.Name)
		}
	}
	return nil
}

// Join adds a connection from the host that the certificate names. If that host had one already, it has left, and is
// returned for the driver to close.
func (r *Relay) Join(node *api.Node) (h, replaced *Host) {
	if replaced = r.hosts[node.Number]; replaced != nil {
		r.Leave(replaced)
	}
	h = &Host{node: node}
	r.hosts[node.Number] = h
	r.connected.Add(node.Number)
	for _, s := range r.services {
		r.enlist(h, s)
	}
	r.fleet.unplanned = true
	r.wake(h)
	return h, replaced
}

// Leave ends a connection, and with it the host's report: a host that moves to another relay leaves no health behind.
func (r *Relay) Leave(h *Host) {
	if h.gone {
		return
	}
	r.count(h, nil)
	h.gone = true
	delete(r.hosts, h.node.Number)
	r.connected.Remove(h.node.Number)
}

// FromHost takes a host's message. After an error the driver hangs up.
func (r *Relay) FromHost(now time.Duration, h *Host, m *api.HostToRelay) error {
	if h.gone {
		return nil
	}
	if err := r.Admit(h.node); err != nil {
		return err
	}
	if err := r.takeReport(now, h, m); err != nil {
		return err
	}
	if m.Ask != nil {
		if err := r.takeAsk(now, h, m.Ask); err != nil {
			return err
		}
		if slices.ContainsFunc(h.parts, h.needsGoal) {
			r.wake(h)
		}
	}
	if m.Proof != nil {
		return r.takeProof(h, m.Proof)
	}
	return nil
}

func (r *Relay) takeReport(now time.Duration, h *Host, m *api.HostToRelay) error {
	switch {
	case m.Report != nil:
		if err := tidy(m.Report); err != nil {
			return err
		}
		if m.Report.Number > h.newest.GetNumber() || h.newest.GetNumber() == 0 {
			h.newest, h.reportedAt = m.Report, now
		}
	case m.Repeat && h.newest != nil:
		h.reportedAt = now
	default:
		return nil
	}
	if h.reportedAt == now && h.report != h.newest {
		r.count(h, h.newest)
	}
	h.unanswered = h.unanswered || now >= h.quietUntil || !r.hearsLeader(now)
	if h.unanswered || slices.ContainsFunc(h.parts, h.needsGoal) {
		r.wake(h)
	}
	return nil
}

func (r *Relay) wake(h *Host) {
	if !h.woken {
		h.woken = true
		r.woken = append(r.woken, h)
	}
}

// Woken returns the hosts for which ToHost may have something new. A host is not returned again until ToHost has
// returned nil for it.
func (r *Relay) Woken() []*Host {
	woken := r.woken
	r.woken = nil
	return woken
}

// ToHost returns the next message for a host, or nil if it has been told everything.
func (r *Relay) ToHost(now time.Duration, h *Host) *api.RelayToHost {
	if h.gone {
		return nil
	}
	m := &api.RelayToHost{}
	if h.sentMemberList != r.memberList {
		m.TakesRepeats = true
		m.MemberList, h.sentMemberList = r.memberList, r.memberList
	}
	for _, p := range h.parts {
		if s := p.service; h.needsGoal(p) {
			m.Goals = append(m.Goals, s.signed)
			p.sentEpoch, p.sentAssignment = s.goal.Epoch, s.shares.Of(h.node.Number)
		}
		if p.unsentPlace != nil {
			m.Neighbourhoods, p.unsentPlace = append(m.Neighbourhoods, p.unsentPlace), nil
		}
	}
	news := m.MemberList != nil || len(m.Goals) > 0 || len(m.Neighbourhoods) > 0
	if !news { // so that a goal arrives before any permit or challenge that depends on it
		m.Permit, m.Challenge = h.nextPermit(), h.nextChallenge(now)
	}
	if !news && m.Permit == nil && m.Challenge == nil && !h.unanswered {
		h.woken = false
		return nil
	}
	m.Leaderless = h.unanswered && !r.hearsLeader(now)
	m.FanIn, h.unanswered, h.quietUntil = uint32(len(r.hosts)), false, 0
	if h.fanIn = max(h.fanIn, m.FanIn); fleet.Reassures(m) {
		h.quietUntil = now + fleet.AckInterval(m.FanIn)
	}
	return m
}
