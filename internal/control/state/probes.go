package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps the record of probes. The judge says which are wanted, and what they show.

// maxProbeReach is how far back a builder looks for the commits that a probe's needs.
const maxProbeReach = 500

func (svc *Service) mayProbe() bool {
	return svc.MayHold() && svc.hasCanaries() && !svc.BuildsElsewhere()
}

// probeEvidence is evidence for a commit's probe. One that can show nothing any more is taken for one that git could not make.
func (svc *Service) probeEvidence(c *api.Commit, since int64) (e judge.Evidence) {
	r := c.Probe
	if ended := r.Ended.FleetMs; r.Failure != "" {
		// Another commit's fate is no reason for a second build, which takes so much longer than a second run.
		if ended > c.Trial.GetFreed().GetFleetMs() && !svc.pastIncidentExplains(api.Incident_KIND_BUILDS, ended-r.TookMs, ended) {
			e.Status, e.BuildFailures = judge.BuildFailed, []*api.BuildResult{r}
		}
		return e
	}
	e.Settled = r
	e.Canaries, _ = svc.standingSince(r.Build, svc.nextDigest, since, svc.lateFault.bakeOfProbe(c))
	switch build := svc.Build(r.Build); {
	case len(e.Canaries.Failures) > 0:
		e.Status = judge.Failed
	case e.Canaries.PassedIn():
		e.Status = judge.Passed
	case build == nil || build.Lost != nil || svc.Barred(r.Build) != nil:
		e.Status = judge.Conflicting
	default:
		e.Status = judge.Untried
	}
	return e
}

// probeOf returns the tree on which a commit is to be probed now, and the changes after that, up to its own.
func (svc *Service) probeOf(probed *judge.Entry) (*api.Tree, []*api.Change) {
	base := svc.line.ProbeBase()
	var changes []*api.Change
	for _, e := range svc.line {
		if e.Seq > base.Seq && e.Seq <= probed.Seq && e.Seq+maxProbeReach > probed.Seq && !e.Out {
			changes = append(changes, svc.Change(e.Commit))
		}
	}
	return base.Tree(), changes
}

func (s *State) finishProbe(svc *Service, c *api.Commit, builder string, done *api.FinishCommitRequest) {
	isUnknown := func(id string) bool { return svc.CommitByID(id) == nil }
	c.Probe = &api.BuildResult{
		Base: svc.CommitByID(done.Base).GetId(), Without: done.Without, With: slices.DeleteFunc(slices.Clone(done.With), isUnknown),
		Builder: builder, Ended: s.data.Now, TookMs: done.TookMs,
		Build: done.Build, Failure: fleet.Clip(done.Failure, maxFailureBytes), Conflicts: done.Conflicts,
	}
	if done.Build != "" {
		s.noteBuildsWork(svc, done)
	}
}
