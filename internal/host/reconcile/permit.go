package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

const (
	// A wait for a permit is forgotten if the host has not asked for this long. It needed none, or was frozen, so it
	// does not know whether the controllers would have answered.
	waitForgottenAfter = 2 * time.Second
	// A host that had found itself cut off, and then stalled for less than fleet.CutOffAfter, does not wait all over again. A slow host
	// stalls whenever it starts a program. It asks for this much longer before it does without a permit again.
	askAfterStall = time.Second

	// longPermitsAfter is how slow the answers must be for a host that has yet to obey a rollback to ask for long permits.
	longPermitsAfter = fleet.ExtendedPermitLife - time.Second

	// An ask is repeated after askAgainUnanswered if no answer has come, and after askAgainHeldBack if the answer permitted
	// nothing. A host that is backing off may wait for askAgainAtMost.
	askAgainUnanswered = 500 * time.Millisecond
	askAgainHeldBack   = 200 * time.Millisecond
	askAgainAtMost     = waitForgottenAfter - askAgainUnanswered
	// When thousands of hosts share a relay, their retries are what delays the answers. In a large fan-in a host
	// therefore waits this much longer before it asks again, and twice this much longer before it reports the wait or
	// changes relay.
	maxFanInDelay = 3 * time.Second
	// Several late answers in a row mean that too many hosts are asking, so each doubles a random pause before the next
	// ask. The first causes no pause, because a failover makes one answer late too. In a large fan-in the delay is a
	// measure of the queue, so there every late answer also adds a random part of its own delay to the pause.
	lateAfter                      = fleet.PermitLife / 2
	firstAskBackoff, maxAskBackoff = 500 * time.Millisecond, 8 * time.Second
	// maxAsks is enough to know the answer to an ask for as long as any permit lasts.
	maxAsks = int(fleet.LongPermitLife / askAgainUnanswered)
)

// permits asks for permits, and says what may be activated now. It also says when none can be had (cutoff.go).
type permits struct {
	*situation
	*obstacles
	asks []ask // unanswered, oldest first

	// The latest answer, and when the ask that it answers was made.
	grant      *api.Grant
	grantFrom  time.Duration
	answered   *ask          // that ask, until the next step has looked at the answer
	answeredAt time.Duration // when it arrived

	// The last ask.
	askedAt time.Duration
	epoch   uint64
	release string

	// waiting is true from an ask until a permit arrives that the host can use. No other answer ends the wait.
	waiting bool
	// inVainSince is when the wait began, or when the leader last said that it was about to change the goal.
	inVainSince time.Duration
	// downSince is when the host began to be both waiting and without anything healthy.
	downSince time.Duration
	wasServed bool // at the last step
	// resumedAt is when the host came out of its last short stall while it was cut off, or zero.
	resumedAt time.Duration
	// standInUntil is until when the latest permit for the stand-in counts as proof that the host is not cut off. A host that
	// uses the permit asks nothing meanwhile, so a late next ask puts that off. standInIsFresh is true until that ask.
	standInUntil   time.Duration
	standInIsFresh bool
	// revoked are the releases that the leader has said it is about to take away, and revokedUntil is how long the host goes by that.
	revoked      []string
	revokedUntil time.Duration
	// searched is whether other regions have been tried, and inContact whether a controller may still lead the host to a relay.
	searched, inContact bool

	fanIn        uint32        // how many hosts share the relay
	roundTrip    time.Duration // how long the latest answer took
	late         int           // how many answers in a row were late
	lateAt       time.Duration // when the last of those arrived
	backoffUntil time.Duration // no ask is repeated before this
}

type ask struct {
	nonce            []byte
	at               time.Duration
	release, standIn string
}

// permit returns the end of a permit for the release under the present goal. If there is none, it asks.
func (p *permits) permit(r *api.Release) (ends time.Duration, ok bool) {
	if ends, ok := p.heldPermit(r.Id); ok {
		p.reached(ends - fleet.PermitMargin)
		p.waiting = false
		return ends, true
	}
	unanswered := askAgainUnanswered
	if p.late > 1 {
		unanswered = askAgainAtMost
	}
	unanswered += p.fanInDelay()
	pause := unanswered
	if len(p.asks) == 0 {
		pause = askAgainHeldBack
	}
	if !p.served() { // Clients are waiting, so the pause is kept short.
		p.backoffUntil = min(p.backoffUntil, p.askedAt+askAgainAtMost+p.fanInDelay())
	}
	if p.epoch != p.groupEpoch() || p.release != r.Id || p.reached(max(p.askedAt+pause, p.backoffUntil)) {
		p.ask(r)
		p.reached(p.now + unanswered)
	}
	return 0, false
}

// groupEpoch is the epoch that a permit for this host must carry.
func (p *permits) groupEpoch() uint64 { return fleet.GroupEpoch(p.goal, p.assigned.Group) }

func (p *permits) heldPermit(release string) (ends time.Duration, ok bool) {
	life := fleet.Life(p.grant, p.goal, fleet.Scope{Group: p.assigned.Group, Release: release})
	ends = p.grantFrom + life
	return ends, life > 0 && p.now < ends-fleet.PermitMargin
}

func (p *permits) ask(r *api.Release) {
	if !p.waiting {
		p.waiting = true
		p.inVainSince, p.downSince = p.now, p.now
	}
	if p.standInIsFresh && p.standInPermitted() {
		p.standInUntil = max(p.standInUntil, p.now+fleet.CutOffAfter-askAgainUnanswered)
	}
	p.standInIsFresh = false
	extended := p.roundTrip >= fleet.ExtendPermitsAfter || p.now-p.inVainSince >= fleet.ExtendPermitsAfter
	activation := func(r *api.Release) *api.Activation {
		return &api.Activation{
			Service: p.goal.Service, Group: p.assigned.Group, Release: r.Id, Epoch: p.groupEpoch(), Extended: extended,
		}
	}
	message := &api.Ask{Nonce: p.Nonce(), Activation: activation(r)}
	message.Activation.Long = p.roundTrip >= longPermitsAfter && p.served() && p.obstacle.rolledBack
	if standIn := p.standIn(r); standIn != nil && (extended || len(p.revoked) > 0 || p.isOlderGood(standIn)) {
		message.StandIn = activation(standIn)
	}

	p.asks = p.asks[max(len(p.asks)+1-maxAsks, 0):]
	p.asks = append(p.asks, ask{nonce: message.Nonce, at: p.now, release: r.Id, standIn: message.StandIn.GetRelease()})
	p.askedAt, p.epoch, p.release = p.now, p.groupEpoch(), r.Id
	p.act(Action{Ask: message, Why: "ask for a permit for " + name(r)})
}

// Granted takes a permit, and the grant in it, whose signature has been checked. It reports whether that answers an ask
// of this machine's. The permit runs from the ask, however late it comes.
func (p *permits) Granted(permit *api.Permit, grant *api.Grant) bool {
	i := slices.IndexFunc(p.asks, func(a ask) bool { return slices.Equal(a.nonce, permit.GetNonce()) })
	if i < 0 || !fleet.Answers(grant, p.asks[i].nonce, permit.GetPath()) {
		return false
	}
	p.grant, p.grantFrom = grant, p.asks[i].at
	p.answered = &p.asks[i]
	p.asks = p.asks[i+1:]
	return true
}

// reviewPermits runs at the start of each step. It updates how long the host has been waiting, and looks at a new
// answer.
func (p *permits) reviewPermits(isCutOff bool) {
	switch silent := p.now - max(p.askedAt, p.backoffUntil); {
	case silent <= waitForgottenAfter+p.fanInDelay():
	case silent < fleet.CutOffAfter && isCutOff:
		p.resumedAt = p.now
	default:
		p.waiting = false
	}
	if p.wasServed || p.served() {
		p.downSince, p.servedUntil = p.now, p.now
	}
	p.wasServed = p.served()
	if p.answered != nil {
		p.reviewAnswer(p.answered)
		p.answered = nil
	} else if p.now-p.answeredAt > 2*maxAskBackoff {
		p.roundTrip, p.late, p.backoffUntil = 0, 0, 0
	}
}

// reviewAnswer learns from an answer whether the wait is over, and whether to ask less often.
func (p *permits) reviewAnswer(a *ask) {
	took := p.now - a.at
	p.answeredAt = p.now
	p.roundTrip = took

	ends, usable := p.heldPermit(a.release)
	if usable {
		p.waiting = false
	} else if slices.Contains(p.grant.Changing, p.goal.Service) {
		p.inVainSince = p.now
	}
	p.noteRevoked()
	if _, ok := p.heldPermit(a.standIn); ok {
		p.standInUntil, p.standInIsFresh = p.now+fleet.CutOffAfter, true
	}

	switch {
	case took < lateAfter, usable && ends-p.now > fleet.PermitLife-lateAfter:
		p.late, p.backoffUntil = 0, 0
	case a.at >= p.lateAt: // An older ask was delayed together with the last late one, and does not count again.
		spread := fleet.ForFanIn(p.fanIn, min(took, maxAskBackoff))
		p.late++
		p.lateAt = p.now
		if p.late > 1 {
			spread += backoff.Doubled(firstAskBackoff, p.late-2, maxAskBackoff)
		}
		p.backoffUntil = p.now + spread*time.Duration(a.nonce[0])/256
	}
}

// noteRevoked learns from an answer which releases are about to be taken away. The host stops asking for a stand-in that is, so it
// remembers each for as long as the leader says the same of any.
func (p *permits) noteRevoked() {
	p.revoked = slices.DeleteFunc(p.revoked, func(release string) bool {
		_, permitted := p.heldPermit(release)
		return permitted || p.now >= p.revokedUntil
	})
	for _, r := range p.known() {
		if !fleet.Revoking(p.grant, p.goal.Service, fleet.Scope{Group: p.assigned.Group, Release: r.Id}) {
			continue
		}
		if p.revokedUntil = p.now + fleet.CutOffAfter; !slices.Contains(p.revoked, r.Id) {
			p.revoked = append(p.revoked, r.Id)
		}
	}
}

// fanInDelay is how much longer the host waits because of the size of its fan-in.
func (p *permits) fanInDelay() time.Duration { return fleet.ForFanIn(p.fanIn, maxFanInDelay) }

// SetFanIn says how many hosts share the relay.
func (p *permits) SetFanIn(fanIn uint32) { p.fanIn = fanIn }

// Reconnected says that the host has a new connection to a relay. Earlier asks were probably lost, so it asks again at
// once.
func (p *permits) Reconnected() { p.release = "" }
