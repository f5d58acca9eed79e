package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// claimLife is how long a builder may be silent before its commit goes to another.
	claimLife = 4 * time.Second
	// reclaimTime is how long a new leader leaves builders to tell it what they are building.
	reclaimTime = 1500 * time.Millisecond
	// headPatience is how long the newest commit of a branch waits for a free builder, before one that is working
	// through a backlog is called off.
	headPatience = time.Second
	// lostAfter is how long after a commit was built its build must be in some store that answers.
	lostAfter = 10 * time.Second
)

// claims says which builder is building what. They are not logged: the worst that a forgotten one costs is a second build.
type claims struct {
	held map[claimKey]*claim
	// served is when each service last got a builder, and calledOff when one was last taken off a backlog.
	served    map[string]time.Duration
	calledOff time.Duration
	// heard is when any builder last asked for a commit or extended a claim, and heardFrom when each did.
	heard     time.Duration
	heardFrom map[string]time.Duration
}

type claimKey struct{ service, commit string }

type claim struct {
	builder string
	since   time.Duration
	expires time.Duration
	backlog bool
	// rebuilds is the commit's count when it was claimed. Once that has risen, the claim is for an attempt that is over.
	rebuilds uint32
}

// A job is a commit that needs a builder.
type job struct {
	svc     *state.Service
	commit  *api.Commit
	urgency int
}

// How urgent a job is: the head of a branch that has not failed to build, another commit that has yet to ship, or one
// that is built only for the record.
const (
	head = iota
	queued
	shipped
)

func newClaims() *claims {
	return &claims{held: map[claimKey]*claim{}, served: map[string]time.Duration{}, heardFrom: map[string]time.Duration{}}
}

// hear notes that a builder is at work.
func (c *claims) hear(builder string, now time.Duration) {
	c.heard, c.heardFrom[builder] = now, now
	maps.DeleteFunc(c.heardFrom, func(_ string, at time.Duration) bool { return now >= at+claimLife })
}

// Claim gives a builder the most urgent commit that nobody is building, or nothing. Services take turns.
func (l *Leader) Claim(now *api.Stamp, builder string) (*state.Service, *api.Commit) {
	l.now = now
	l.claims.hear(builder, l.time())
	for key, c := range l.claims.held {
		if c.expires <= l.time() {
			delete(l.claims.held, key)
		}
	}
	j, ok := l.nextJob(builder)
	if !ok {
		return nil, nil
	}
	l.claims.served[j.svc.Name()] = l.time()
	l.claims.held[claimKey{j.svc.Name(), j.commit.Id}] = &claim{
		builder: builder, since: l.time(), expires: l.time() + claimLife, backlog: j.urgency != head, rebuilds: j.commit.Rebuilds,
	}
	return j.svc, j.commit
}

func (l *Leader) nextJob(builder string) (job, bool) {
	var jobs []job
	for _, svc := range l.state.Services() {
		if j, ok := l.newestJob(svc, builder); ok {
			jobs = append(jobs, j)
		}
	}
	if len(jobs) == 0 {
		return job{}, false
	}
	return slices.MinFunc(jobs, func(a, b job) int {
		return cmp.Or(cmp.Compare(a.urgency, b.urgency),
			cmp.Compare(l.claims.served[a.svc.Name()], l.claims.served[b.svc.Name()]))
	}), true
}

func (l *Leader) newestJob(svc *state.Service, builder string) (job, bool) {
	if svc.Spec.Source == nil {
		return job{}, false
	}
	for _, c := range slices.Backward(svc.Commits) {
		inherited := fleet.Millis(c.Seen.FleetMs) < l.began && l.time() < l.began+reclaimTime
		if !l.needsBuilding(svc, c) || inherited || l.claimOn(svc, c) != nil || l.keptForAnother(svc, c, builder) {
			continue
		}
		switch {
		case c.Id == svc.Head && len(c.FailedOn) == 0:
			return job{svc, c, head}, true
		case c.Seq > svc.ShippedSeq:
			return job{svc, c, queued}, true
		default:
			return job{svc, c, shipped}, true
		}
	}
	return job{}, false
}

func (l *Leader) needsBuilding(svc *state.Service, c *api.Commit) bool {
	if !svc.MayBuild(c) {
		return false
	}
	return c.Built == nil ||
		l.time() > max(fleet.Millis(c.Built.FleetMs), l.began)+lostAfter && l.stores.anyLinked() && !l.stores.anyHolds(c.Build)
}

// keptForAnother reports whether a commit has failed on this builder, and another is at work that could give a second
// opinion. A busy one is waited for, up to the time that one build may take: otherwise a builder that fails everything
// at once would always be the first to ask, and would confirm its own failures.
func (l *Leader) keptForAnother(svc *state.Service, c *api.Commit, builder string) bool {
	if !slices.Contains(c.FailedOn, builder) ||
		l.time() > fleet.Millis(c.FirstFailed.GetFleetMs()+svc.Spec.Source.BuildTimeoutMs) {
		return false
	}
	for other := range l.claims.heardFrom {
		if !slices.Contains(c.FailedOn, other) {
			return true
		}
	}
	return false
}

func (l *Leader) claimOn(svc *state.Service, c *api.Commit) *claim {
	if held := l.claims.held[claimKey{svc.Name(), c.Id}]; held != nil && held.expires > l.time() &&
		held.rebuilds == c.Rebuilds {
		return held
	}
	return nil
}

// arriving reports whether a commit's build has reached a store, or the builder that began to upload it is still at it.
func (l *Leader) arriving(svc *state.Service, c *api.Commit) bool {
	held := l.claimOn(svc, c)
	return c.Built != nil || held != nil && held.since <= fleet.Millis(svc.Build(c.Storing).GetRegistered().GetFleetMs())
}

// ExtendClaim reports whether a builder should go on with a commit.
func (l *Leader) ExtendClaim(now *api.Stamp, builder, service, commit string) bool {
	l.now = now
	l.claims.hear(builder, l.time())
	svc, err := l.state.Service(service)
	if err != nil {
		return false
	}
	c := svc.CommitByID(commit)
	if c == nil || !svc.MayBuild(c) {
		return false
	}
	key := claimKey{service, commit}
	if old := l.claims.held[key]; old != nil && old.builder == builder && old.rebuilds != c.Rebuilds {
		return false
	}
	held := cmp.Or(l.claimOn(svc, c), &claim{builder: builder, since: l.time(), rebuilds: c.Rebuilds})
	if held.builder != builder {
		return false
	}
	if held.backlog && l.headIsWaiting(builder) {
		l.claims.calledOff = l.time()
		delete(l.claims.held, key)
		return false
	}
	held.expires = l.time() + claimLife
	l.claims.held[key] = held
	return true
}

func (l *Leader) headIsWaiting(builder string) bool {
	j, ok := l.nextJob(builder)
	return ok && j.urgency == head && l.time() > max(fleet.Millis(j.commit.Seen.FleetMs), l.claims.calledOff)+headPatience
}
