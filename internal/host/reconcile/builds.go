package reconcile

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// keptGood is how many good builds stay on disk.
const keptGood = 2

// good returns the releases known to have succeeded and not to have been withdrawn, newest first.
func (m *Machine) good() (releases []*api.Release) {
	stable, fallback := fleet.Good(m.goal, m.assigned)
	if stable == nil || !fleet.Member(m.goal, m.Host) {
		return nil
	}
	// A release that was remembered as newer than the stable one has been rolled back, even if the goal does not list
	// it as withdrawn.
	remembered := m.memory.Good
	remembered = remembered[1+slices.IndexFunc(remembered, sameRelease(stable)):]

	releases = append(releases, stable)
	for _, r := range append([]*api.Release{fallback}, remembered...) {
		if r != nil && r.Sequence <= stable.Sequence && !slices.Contains(m.goal.Withdrawn, r.Build) && !includes(releases, r) {
			releases = append(releases, r)
		}
	}
	return releases
}

// stable returns the newest release that has succeeded in this host's stage, or nil.
func (m *Machine) stable() *api.Release {
	stable, _ := fleet.Good(m.goal, m.assigned)
	return stable
}

func includes(releases []*api.Release, r *api.Release) bool {
	return slices.ContainsFunc(releases, sameRelease(r))
}

func sameRelease(r *api.Release) func(*api.Release) bool {
	return func(other *api.Release) bool { return other.Id == r.Id }
}

// holds reports whether the host has all that it needs to start the release: its whole build, and its secrets.
func (m *Machine) holds(r *api.Release) bool {
	return m.Holding(r.Build).Whole && m.secretTrouble(r) == nil
}

// lacks reports whether the release's build is known not to be whole here, or one of its secrets is missing.
func (m *Machine) lacks(r *api.Release) bool {
	held := m.Holding(r.Build)
	return !held.Whole && !held.Scanning || m.secretTrouble(r) != nil
}

// known returns every release that the host may yet run: its candidate and the good ones.
func (m *Machine) known() []*api.Release {
	if !m.hasCandidate() {
		return m.good()
	}
	return append([]*api.Release{m.assigned.Release}, m.good()...)
}

// hasCandidate reports whether the host is assigned a release that has yet to succeed.
func (m *Machine) hasCandidate() bool { return fleet.HasCandidate(m.goal, m.assigned) }

// prefetches returns the builds that the goal tells this host to fetch, most urgent first.
func (m *Machine) prefetches() []*api.Stage { return slices.Concat(m.assigned.Stage, m.goal.Stage) }

// rememberGood updates the list of good builds that the host holds, and forgets the records of rollouts that are over.
func (m *Machine) rememberGood() {
	var held []*api.Release
	for _, r := range m.good() {
		// A build stays on the list while it is being checked or repaired. One that may be serving stays however old it is, or
		// it would seem to have been rolled back.
		listed, mayServe := includes(m.memory.Good, r), m.supervisor == nil || runs(m.serving(), r)
		if len(held) < keptGood && (listed || m.holds(r)) || listed && mayServe {
			held = append(held, r)
		}
	}
	if !slices.EqualFunc(held, m.memory.Good, func(a, b *api.Release) bool { return a.Id == b.Id }) {
		m.memory.Good, m.disk.dirty = held, true
	}

	known := append(m.known(), m.assigned.Fallback)
	past := func(rollout string) bool {
		return first(func(r *api.Release) bool { return r.Rollout == rollout }, known...) == nil
	}
	m.memory.Records = slices.DeleteFunc(m.memory.Records, func(r *api.Record) bool { return past(r.Rollout) })
	maps.DeleteFunc(m.firstFaultAt, func(rollout string, _ time.Duration) bool { return past(rollout) })
	maps.DeleteFunc(m.faultAt, func(rollout string, _ time.Duration) bool { return past(rollout) })
	maps.DeleteFunc(m.failedAt, func(rollout string, _ time.Duration) bool { return past(rollout) })
}

// lastGood is what a host that is cut off may start: the newest good build that it holds, unless it has given up on
// that one and another has failed less. One that the leader has just said it is about to withdraw does not count.
//
// A host that has never had a permit has no last good build, because a relay could have given it any goal that was ever
// signed.
func (m *Machine) lastGood() (best *api.Release) {
	if !m.memory.HasStarted {
		return nil
	}
	for _, r := range m.good() {
		switch held := m.Holding(r.Build); {
		case held.Scanning:
			return best
		case !m.holds(r):
		case slices.Contains(m.permits.revoked, r.Id) && !m.reached(m.permits.revokedUntil):
		case !m.gaveUp(r):
			return r
		case best == nil || m.record(r).Strikes < m.record(best).Strikes:
			best = r
		}
	}
	return best
}

// mayHaveLastGood is true also while a good build is being scanned, so that the wait for a permit does not come on top of the scan.
func (m *Machine) mayHaveLastGood() bool {
	scanning := func(r *api.Release) bool { return m.Holding(r.Build).Scanning }
	return m.lastGood() != nil || m.memory.HasStarted && slices.ContainsFunc(m.good(), scanning)
}

// Wants returns the builds to fetch, most urgent first: what the host is to run, so that a rollback goes first; what
// the goal stages; and the good builds that it holds, in case they are found damaged.
func (m *Machine) Wants() (stages []*api.Stage) {
	if !fleet.Member(m.goal, m.Host) {
		return nil
	}
	add := func(s *api.Stage) {
		if !slices.ContainsFunc(stages, func(t *api.Stage) bool { return t.Build == s.Build }) {
			stages = append(stages, s)
		}
	}
	if m.assigned.Fallback != nil && m.gaveUp(m.assigned.Release) {
		add(m.stage(m.assigned.Fallback))
	}
	if r := m.assigned.Release; r != nil {
		s := m.stage(r)
		add(&api.Stage{Build: s.Build, SizeBytes: s.SizeBytes, Base: s.Base, ForGroup: s.ForGroup, Urgent: r.Id == m.stable().GetId()})
	}
	for _, s := range m.prefetches() {
		add(s)
	}
	for _, r := range m.memory.Good {
		add(m.stage(r))
	}
	return stages
}

func (m *Machine) stage(r *api.Release) *api.Stage {
	for _, s := range m.prefetches() {
		if s.Build == r.Build {
			return s
		}
	}
	base := first(func(other *api.Release) bool { return other.Build != r.Build }, m.memory.Good...)
	return &api.Stage{Build: r.Build, SizeBytes: r.SizeBytes, Base: base.GetBuild()}
}

// Keeps returns the builds that must stay on disk, in order. If ok is false it is too early to say, and nothing may be
// removed.
func (m *Machine) Keeps() (builds []string, ok bool) {
	if m.goal == nil || m.supervisor == nil {
		return nil, false
	}
	// A power cut would bring back the saved goal. The host could then need its good builds, but must not start a withdrawn one.
	for _, r := range m.disk.saved.memory.GetGood() {
		if !m.goalIsSaved() && !slices.Contains(m.goal.Withdrawn, r.Build) {
			builds = append(builds, r.Build)
		}
	}
	for _, s := range m.Wants() {
		builds = append(builds, s.Build)
		if s.Base != "" && !m.Holding(s.Build).Whole {
			builds = append(builds, s.Base)
		}
	}
	if fleet.Member(m.goal, m.Host) {
		stable, fallback := fleet.Good(m.goal, m.assigned)
		builds = append(builds, m.assigned.Fallback.GetBuild(), stable.GetBuild(), fallback.GetBuild())
	}
	for _, p := range m.supervisor.Programs {
		builds = append(builds, p.GetRelease().GetBuild())
	}
	if m.supervisor.Done < m.awaited {
		builds = append(builds, m.lastStarted) // The supervisor may be starting it, and has yet to say so.
	}
	slices.Sort(builds)
	return slices.DeleteFunc(slices.Compact(builds), func(build string) bool { return build == "" }), true
}
