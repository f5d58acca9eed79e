package track

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// DeriveGoal returns the goal that follows from the service's record, without an epoch.
func (tr *Track) DeriveGoal() *api.Goal {
	last := tr.stageAssignment(tr.LastStage(), nil)
	formerHomeThrough, formerHomeUser := tr.FormerHome()
	return &api.Goal{
		Service: tr.Name(), Hosts: tr.Spec.Hosts, Deleted: tr.Deleted, FormerHomeThrough: formerHomeThrough, FormerHomeUser: formerHomeUser,
		Assignments: tr.withLingering(tr.assignments()), Stable: last.Release, Fallback: last.Fallback, OlderGood: last.OlderGood,
		Stage: tr.prefetches(), Withdrawn: slices.Clone(tr.Withdrawn), Traffic: tr.trafficPolicy(), UpcomingSecrets: tr.upcomingSecrets(),
		StopFirstThrough: tr.stopFirstThrough(),
		StopFirstHosts:   tr.stopFirstHosts(),
		StatedDrainMs:    fleet.StatedDrainMs(tr.Spec.GetRun()),
		Deferral:         tr.deferral(),
		AskedTurns:       tr.askedTurns(),
		MovedHosts:       tr.encodedMovedHosts(),
		ForbidsSharing:   tr.forbidsSharing(),
		DataHomeThrough:  tr.DataHomeThrough,
		Readers:          tr.Spec.GetRun().GetReaders(),
	}
}

// trafficPolicy keeps the requests counted for a running rollout, even if the service file no longer asks for that.
func (tr *Track) trafficPolicy() *api.TrafficPolicy {
	return cmp.Or(tr.Running().GetPolicy().GetTraffic(), tr.Spec.Policy.GetTraffic())
}

// assignments lists the hosts that are to run something other than the stable release. Every policy that moves hosts
// adds its assignments here. Which permits must run out first, and which hosts are sent the goal, follows from the list.
func (tr *Track) assignments() []*api.Assignment {
	assignments := append(tr.pinAssignments(), tr.canaryAssignments()...)
	for stage := range tr.LastStage() + 1 {
		assignments = append(assignments, tr.turnAssignments(stage)...)
		if r := tr.Running(); len(r.GetWaves()) > 0 && int(r.StageIndex) == stage && fleet.IsRestart(r) {
			assignments = append(assignments, tr.restartAssignment(r))
		} else if len(r.GetWaves()) > 0 && int(r.StageIndex) == stage {
			assignments = append(assignments, tr.waveAssignment(r))
			if InLastWave(r) {
				continue // This also gives the last wave a goal of its own if an earlier wave already had every host.
			}
		}
		if stage < tr.LastStage() {
			assignments = append(assignments, tr.stageAssignment(stage, tr.Stages[stage].Hosts))
		}
	}
	return append(tr.drainAssignments(), assignments...)
}

// prefetches lists the builds that every member should fetch, most urgent first. The base of each is the build that hosts
// will hold just before it.
func (tr *Track) prefetches() (prefetches []*api.Stage) {
	priority := api.Stage_PRIORITY_UNSPECIFIED
	add := func(build string, size int64, base *api.Release) {
		if build != "" && !slices.ContainsFunc(prefetches, func(s *api.Stage) bool { return s.Build == build }) {
			prefetches = append(prefetches, fleet.WithPriority(NewPrefetch(build, size, base.GetBuild()), priority))
		}
	}
	candidate, stable, next := tr.Running().GetRelease(), tr.Stable(), tr.NextBuild()
	if tr.Running().GetStageIndex() > 0 {
		candidate = nil // It is among the later releases.
	}
	add(candidate.GetBuild(), candidate.GetSizeBytes(), stable)
	add(stable.GetBuild(), stable.GetSizeBytes(), tr.fallback())
	priority = api.Stage_PRIORITY_NEXT
	add(next.GetId(), next.GetSizeBytes(), cmp.Or(candidate, stable))
	// Every member keeps the builds that are on their way through the stages, so that none crosses a link a second time.
	var before *api.Release
	for _, r := range tr.laterReleases() {
		add(r.Build, r.SizeBytes, before)
		before = r
	}
	if b := tr.largeShipment(); b != nil {
		add(b.Id, b.SizeBytes, stable)
	}
	return prefetches
}

// NewPrefetch returns the order to fetch a build, as deltas against a base unless that is empty.
func NewPrefetch(build string, size int64, base string) *api.Stage {
	if base == build {
		base = ""
	}
	return &api.Stage{Build: build, SizeBytes: size, Base: base}
}

// GoalView returns the goal as the public API shows it.
func (tr *Track) GoalView() *api.GoalView {
	g := tr.Goal
	view := &api.GoalView{
		Service: g.Service, Epoch: g.Epoch, Hosts: g.Hosts, Stable: tr.Stable(), Fallback: tr.safeFallbackIn(0),
		Stage: g.Stage, Withdrawn: g.Withdrawn, Deleted: g.Deleted, HomeIsData: tr.HomeIsData(),
	}
	if r := tr.Running(); len(r.GetWaves()) > 0 {
		view.Candidate = r.Release
		view.WaveHosts = tr.WaveHosts
		view.LastWave = InLastWave(r)
	}
	return view
}
