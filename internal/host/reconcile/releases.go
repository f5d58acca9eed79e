package reconcile

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// releases says which releases the goal lets the host run, which of them it holds, and what it remembers of each.
type releases struct {
	Config
	goal     *api.Goal
	assigned *api.Assignment // what the goal asks of this host; never nil
	memory   *api.HostMemory // what the host keeps on disk about the service
	dirty    bool            // memory has changed since the last Save began
	home     homeState
	offering offering
	folders  map[string]*folderSearch // by release

	// These are by rollout, and only for failures since the agent started.
	failedAt     map[string]time.Duration // when the last failure was counted
	faultAt      map[string]time.Duration // when the supervisor saw it
	firstFaultAt map[string]time.Duration // the same for the first
}

// good returns the releases known to have succeeded and not to have been withdrawn, newest first.
func (rs *releases) good() (releases []*api.Release) {
	stable, fallback := fleet.Good(rs.goal, rs.assigned)
	if stable == nil || !fleet.Member(rs.goal, rs.Host) {
		return nil
	}
	// A release that was remembered as newer than the stable one has been rolled back, even if the goal does not list
	// it as withdrawn.
	remembered := rs.memory.Good
	remembered = remembered[1+slices.IndexFunc(remembered, sameRelease(stable)):]

	releases = append(releases, stable)
	for _, r := range append([]*api.Release{fallback}, remembered...) {
		if r != nil && r.Sequence <= stable.Sequence && !slices.Contains(rs.goal.Withdrawn, r.Build) && !includes(releases, r) {
			releases = append(releases, r)
		}
	}
	return releases
}

// stable returns the newest release that has succeeded in this host's stage, or nil.
func (rs *releases) stable() *api.Release {
	stable, _ := fleet.Good(rs.goal, rs.assigned)
	return stable
}

// known returns every release that the host may yet run: its candidate and the good ones.
func (rs *releases) known() []*api.Release {
	if !rs.hasCandidate() {
		return rs.good()
	}
	return append([]*api.Release{rs.assigned.Release}, rs.good()...)
}

// hasCandidate reports whether the host is assigned a release that has yet to succeed.
func (rs *releases) hasCandidate() bool { return fleet.HasCandidate(rs.goal, rs.assigned) }

func (rs *releases) isCandidate(p *api.Program) bool {
	return rs.hasCandidate() && runs(p, rs.assigned.Release)
}

func (rs *releases) isOlderGood(r *api.Release) bool {
	return r != nil && slices.Contains(rs.assigned.OlderGood, r.Id)
}

// isCopyOfGood reports whether a release has the build and the settings of a good one, as that of a canary run may. The end of its
// run has rolled nothing back.
func (rs *releases) isCopyOfGood(r *api.Release) bool {
	return slices.ContainsFunc(rs.good(), func(good *api.Release) bool { return good.Build == r.Build && proto.Equal(good.Run, r.Run) })
}

// holds reports whether the host has all that it needs to start the release: its whole build, and its secrets.
func (rs *releases) holds(r *api.Release) bool {
	return rs.Holding(r.Build).Whole && rs.secretTrouble(r) == nil
}

// lacks reports whether the release's build is known not to be whole here, or one of its secrets is missing.
func (rs *releases) lacks(r *api.Release) bool {
	held := rs.Holding(r.Build)
	return !held.Whole && !held.Scanning || rs.secretTrouble(r) != nil
}

// record returns what the host remembers about the release, or nil if nothing has happened to it here.
func (rs *releases) record(r *api.Release) *api.Record {
	for _, record := range rs.memory.Records {
		if r != nil && record.Rollout == r.Rollout {
			return record
		}
	}
	return nil
}

// edit returns the release's record, to be changed and saved.
func (rs *releases) edit(r *api.Release) *api.Record {
	rs.dirty = true
	if rs.record(r) == nil {
		rs.memory.Records = append(rs.memory.Records, &api.Record{Rollout: r.Rollout})
	}
	return rs.record(r)
}

// gaveUp reports whether the release has failed so often that the host prefers another.
func (rs *releases) gaveUp(r *api.Release) bool { return rs.record(r).GetGaveUp() }

func (rs *releases) noteStarted(r *api.Release) {
	if !rs.record(r).GetStarted() || !rs.memory.HasStarted {
		rs.edit(r).Started = true
		rs.memory.HasStarted = true
	}
}

func includes(releases []*api.Release, r *api.Release) bool {
	return slices.ContainsFunc(releases, sameRelease(r))
}

func sameRelease(r *api.Release) func(*api.Release) bool {
	return func(other *api.Release) bool { return other.Id == r.Id }
}

// first returns the first release that is not nil and matches.
func first(match func(*api.Release) bool, releases ...*api.Release) *api.Release {
	for _, r := range releases {
		if r != nil && match(r) {
			return r
		}
	}
	return nil
}

func name(r *api.Release) string { return "build " + fleet.Short(r.GetBuild()) }
