// Package buildqueue decides which builder builds which commit. It is the leading controller's, and like package rollout
// it touches no socket, disk or clock.
//
// A builder asks for work with Claim, and keeps its commit by calling ExtendClaim while it builds. Claims are not
// written to the log, because the worst that a forgotten claim costs is a second build of the same commit.
package buildqueue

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
	// LostAfter is how long a build may be missing from every connected store before it counts as lost. It gives a store
	// that has just restarted time to find its builds.
	LostAfter = 10 * time.Second

	// claimLife is how long a builder may be silent before its commit goes to another builder.
	claimLife = 4 * time.Second
	// reclaimTime is how long a new leader waits for builders to extend the claims that the last leader gave them.
	reclaimTime = 1500 * time.Millisecond
	// preemptAfter is how long the head of a branch waits for a free builder, before one is taken off an older commit.
	preemptAfter = time.Second
	// idleLife is how long a builder that got no commit is taken to be still waiting for one.
	idleLife = 300 * time.Millisecond
	// warmCommits is how far back on a branch the last build of a builder may be, for its checkout to count as warm.
	warmCommits = 200
)

// A Queue hands out commits to builders for one leader's term. It is not safe for concurrent use.
type Queue struct {
	state *state.State
	// missing reports whether the connected stores are known not to hold a build.
	missing   func(build string) bool
	termBegan time.Duration

	claims map[claimKey]*Claim
	// reverting has, by service, the claim of the builder that is pushing a revert.
	reverting map[string]*Claim
	// idle is when each builder last asked for a commit and got none.
	idle map[string]time.Duration
	// lastServed is when each service was last given a builder, so that services can take turns.
	lastServed    map[string]time.Duration
	lastPreempted time.Duration
	// active is when each working builder last called, and lastCall is the latest call from any builder.
	active   map[string]time.Duration
	lastCall time.Duration

	sourceErrors map[string]sourceError // by service
	uploads      map[string]*uploads    // by service
}

type claimKey struct{ service, commit string }

// A Claim is a builder's hold on one commit.
type Claim struct {
	Builder string
	Since   time.Duration

	expires time.Duration
	// preemptible means that the commit was not the head of its branch when it was claimed.
	preemptible bool
	// rebuilds is the commit's rebuild count when it was claimed. If the count has risen since, the claim is obsolete.
	rebuilds uint32
}

// A job is a commit that needs a builder.
type job struct {
	svc      *state.Service
	commit   *api.Commit
	priority priority
}

// A priority orders jobs. The lowest goes first.
type priority int

const (
	suspect        priority = iota // a commit whose result would help to name a culprit, in a service with canaries
	branchHead                     // the newest commit of a branch, unless it has failed to build
	unshipped                      // any other commit that has yet to ship
	alreadyShipped                 // a commit that is live as part of a later build
)

// New returns the queue of a term that began at the given fleet time. The function missing reports whether the connected
// stores are known not to hold a build.
func New(state *state.State, termBegan time.Duration, missing func(build string) bool) *Queue {
	return &Queue{
		state: state, missing: missing, termBegan: termBegan, claims: map[claimKey]*Claim{},
		reverting: map[string]*Claim{}, idle: map[string]time.Duration{}, uploads: map[string]*uploads{},
		lastServed: map[string]time.Duration{}, active: map[string]time.Duration{}, sourceErrors: map[string]sourceError{},
	}
}

// Claim gives a builder the most urgent commit that nobody is building, or nil if there is none.
func (q *Queue) Claim(at *api.Stamp, builder string) (*state.Service, *api.Commit) {
	now := fleet.Millis(at.FleetMs)
	q.noteActive(now, builder)
	maps.DeleteFunc(q.claims, func(_ claimKey, c *Claim) bool { return c.expires <= now })
	j, ok := q.nextJob(now, builder)
	if !ok {
		q.idle[builder] = now
		return nil, nil
	}
	delete(q.idle, builder)
	q.lastServed[j.svc.Name()] = now
	q.claims[claimKey{j.svc.Name(), j.commit.Id}] = &Claim{
		Builder: builder, Since: now, expires: now + claimLife, preemptible: j.priority > branchHead, rebuilds: j.commit.Rebuilds,
	}
	return j.svc, j.commit
}

// ExtendClaim reports whether a builder should go on with a commit. A commit that nobody has claimed goes to the caller,
// which is how claims survive a change of leader.
func (q *Queue) ExtendClaim(at *api.Stamp, builder, service, commit string) bool {
	now := fleet.Millis(at.FleetMs)
	q.noteActive(now, builder)
	svc, err := q.state.Service(service)
	if err != nil {
		return false
	}
	c := svc.CommitByID(commit)
	if c == nil || !svc.MayBuild(c) {
		return false
	}
	key := claimKey{service, commit}
	if old := q.claims[key]; old != nil && old.Builder == builder && old.rebuilds != c.Rebuilds {
		return false
	}
	claim := cmp.Or(q.ClaimOn(now, svc, c), &Claim{Builder: builder, Since: now, rebuilds: c.Rebuilds})
	if claim.Builder != builder {
		return false
	}
	if claim.preemptible && q.headIsWaiting(now, builder) {
		q.lastPreempted = now
		delete(q.claims, key)
		return false
	}
	claim.expires = now + claimLife
	q.claims[key] = claim
	return true
}

// ClaimOn returns the valid claim on a commit, or nil.
func (q *Queue) ClaimOn(now time.Duration, svc *state.Service, c *api.Commit) *Claim {
	if claim := q.claims[claimKey{svc.Name(), c.Id}]; claim != nil && claim.expires > now && claim.rebuilds == c.Rebuilds {
		return claim
	}
	return nil
}

// BuiltOrUploading reports whether a commit's build has reached a store, or the builder that began to upload it is still
// at work.
func (q *Queue) BuiltOrUploading(now time.Duration, svc *state.Service, c *api.Commit) bool {
	if c.Built != nil {
		return true
	}
	claim := q.ClaimOn(now, svc, c)
	uploadBegan := fleet.Millis(svc.Build(c.Storing).GetRegistered().GetFleetMs())
	return claim != nil && claim.Since <= uploadBegan
}

func (q *Queue) noteActive(now time.Duration, builder string) {
	q.lastCall = now
	q.active[builder] = now
	maps.DeleteFunc(q.active, func(_ string, at time.Duration) bool { return now >= at+claimLife })
}

// nextJob returns the most urgent job of any service. Among equals, the service that has waited longest goes first.
func (q *Queue) nextJob(now time.Duration, builder string) (job, bool) {
	var jobs []job
	for _, svc := range q.state.Services() {
		if j, ok := q.newestJob(now, svc, builder); ok {
			jobs = append(jobs, j)
		}
	}
	if len(jobs) == 0 {
		return job{}, false
	}
	return slices.MinFunc(jobs, func(a, b job) int {
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(q.lastServed[a.svc.Name()], q.lastServed[b.svc.Name()]))
	}), true
}

// newestJob returns the commit of a service that this builder should take: a suspect, or else the newest.
func (q *Queue) newestJob(now time.Duration, svc *state.Service, builder string) (job, bool) {
	if svc.Spec.Source == nil {
		return job{}, false
	}
	available := func(c *api.Commit) bool {
		mayBeReclaimed := fleet.Millis(c.Seen.FleetMs) < q.termBegan && now < q.termBegan+reclaimTime
		return q.needsBuilding(now, svc, c) && !mayBeReclaimed && q.ClaimOn(now, svc, c) == nil &&
			!q.reservedForAnother(now, svc, c, builder)
	}
	if len(svc.CanaryGroups) > 0 {
		for _, c := range svc.Suspects() {
			if available(c) {
				return job{svc, c, suspect}, true
			}
		}
	}
	for _, c := range slices.Backward(svc.Commits) {
		if !available(c) {
			continue
		}
		if q.leftForWarmBuilder(now, svc, c, builder) {
			break
		}
		switch {
		case svc.IsNewest(c) && len(c.FailedOn) == 0:
			return job{svc, c, branchHead}, true
		case c.Seq > svc.ShippedSeq:
			return job{svc, c, unshipped}, true
		default:
			return job{svc, c, alreadyShipped}, true
		}
	}
	return job{}, false
}

// needsBuilding reports whether a commit has never been built, or its build has been lost.
func (q *Queue) needsBuilding(now time.Duration, svc *state.Service, c *api.Commit) bool {
	if !svc.MayBuild(c) {
		return false
	}
	return c.Built == nil || now > max(fleet.Millis(c.Built.FleetMs), q.termBegan)+LostAfter && q.missing(c.Build)
}

// reservedForAnother reports whether a commit has failed on this builder, and should be retried on a different one. The
// commit waits even if the others are busy, for as long as one build may take. Otherwise a broken builder that fails
// everything at once would always be the first to ask, and would confirm its own failures.
func (q *Queue) reservedForAnother(now time.Duration, svc *state.Service, c *api.Commit, builder string) bool {
	if !slices.Contains(c.FailedOn, builder) || now > fleet.Millis(c.FirstFailed.GetFleetMs()+svc.Spec.Source.BuildTimeoutMs) {
		return false
	}
	for other := range q.active {
		if !slices.Contains(c.FailedOn, other) {
			return true
		}
	}
	return false
}

// leftForWarmBuilder reports whether a builder with a more recent checkout of the service is idle and may take the commit.
// The more recent the checkout, the less there is to rebuild, and the smaller the delta that is uploaded. A cold builder has to
// clone the repository and build from nothing, so it is used only when the warm ones are busy.
func (q *Queue) leftForWarmBuilder(now time.Duration, svc *state.Service, c *api.Commit, builder string) bool {
	warmth := map[string]int{}
	for i, built := range svc.Commits[max(0, len(svc.Commits)-warmCommits):] {
		if built.Build != "" {
			warmth[built.Builder] = i + 1
		}
	}
	for key, claim := range q.claims {
		if theirs, err := q.state.Service(key.service); err == nil && theirs.CommitByID(key.commit).GetBuilt() == nil {
			delete(warmth, claim.Builder) // A second job would slow the first down.
		}
	}
	for other, asked := range q.idle {
		if warmth[other] > warmth[builder] && now < asked+idleLife && !slices.Contains(c.FailedOn, other) {
			return true
		}
	}
	return false
}

// headIsWaiting reports whether the head of some branch has waited long enough to preempt this builder's commit.
func (q *Queue) headIsWaiting(now time.Duration, builder string) bool {
	j, ok := q.nextJob(now, builder)
	return ok && j.priority <= branchHead && now > max(fleet.Millis(j.commit.Seen.FleetMs), q.lastPreempted)+preemptAfter
}
