package state

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A trial on hosts convicts only if its two builds were made together. Otherwise they may differ in more than the suspect's change: in
// the builder, the build command, or whatever a mirror served. So a builder makes the suspect and its parent again, as a pair.
// A mirror may heal between the moments at which the two fetch from it, so the suspect is then built once more, and must fail in that build too.
//
// While there is no pair, or its control has failed, the trial is held beside the build that the parent has passed with. That can clear
// the suspect, or show an outage. If that build does well where the same commit's new build has failed, something spoils new builds.

// A Control is what a suspect that has failed on hosts is compared with.
type Control struct {
	// Build is the build to run beside the suspect.
	Build string
	// Conclusive means that to lose against Build convicts the suspect.
	Conclusive bool
	// Pair is the latest attempt to build the two together, or nil.
	Pair *api.BuildResult

	// commit is what to build, and without is what to leave out of it.
	commit  string
	without []string
	// spoilt means that the pair's control has failed on the canaries.
	spoilt bool
	// paired means that Build is the pair's control.
	paired bool
}

// AwaitsBuilder reports whether the control will be conclusive once builders have done what they have been asked to.
func (c Control) AwaitsBuilder() bool { return !c.Conclusive && (c.Pair == nil || c.paired) }

// controlFor returns a suspect's control. It is given what the branch is built without just before the suspect.
func (w *walk) controlFor(e *Entry, leftOutBefore []string) Control {
	svc := w.svc
	control := Control{Build: e.Parent.attempts.settled.GetBuild(), commit: e.Parent.Id, without: e.Parent.without}
	if svc.BuildsElsewhere() {
		control.Conclusive = true // Nobody can be asked for a better one.
		return control
	}
	// An ignored commit may be at fault, if source.paths leaves out something that the build reads.
	if before := svc.Change(e.Commit).Before; svc.CommitByID(before).GetIgnored() {
		control.commit, control.without = before, leftOutBefore
	}
	for _, r := range e.Results {
		if slices.Equal(r.Without, e.without) {
			if control.Pair = nil; r.Pair && r.Control == control.commit {
				control.Pair = r
			}
		}
	}
	if build := control.Pair.GetControlBuild(); svc.Build(build) != nil && svc.Barred(build) == nil {
		control.spoilt = len(svc.standing(build, svc.nextDigest, control.Pair.Ended.FleetMs).Failures) > 0
		if !control.spoilt {
			control.Build, control.paired, control.Conclusive = build, true, control.Pair.AfterControl
		}
	}
	return control
}

// AwaitsPair reports whether a suspect has lost a trial that could not convict it, so that another would show nothing new.
func (e *Entry) AwaitsPair() bool {
	if !e.Suspect || e.Status != Failed || e.Control.Conclusive {
		return false
	}
	last := e.Canaries.Last
	pairedSince := e.Control.paired && e.Control.Pair.Ended.FleetMs > last.Ended.FleetMs
	return last.Round == failuresToConvict && e.Canaries.lostTwice() && !pairedSince
}

// wantsPair reports whether a builder should make a suspect and its control together, or the suspect once more after that.
func (svc *Service) wantsPair(e *Entry) bool {
	return e.Suspect && e.Status == Failed &&
		(e.Control.AwaitsBuilder() || e.AwaitsPair() || e.Control.paired && svc.Build(e.Control.Build).GetReady() == nil)
}

// completePair takes a build that a suspect has had by itself. If that began after its pair had been made, it replaces the suspect's half of the pair.
func (e *Entry) completePair(result *api.BuildResult) {
	if e == nil || !e.Control.paired || result.Pair || result.Build == "" || !slices.Equal(result.Without, e.without) {
		return
	}
	if pair := e.Control.Pair; result.Ended.FleetMs-result.TookMs >= pair.Ended.FleetMs {
		result.Pair, result.AfterControl, result.Control, result.ControlBuild = true, true, pair.Control, pair.ControlBuild
	}
}

// lacksControl reports whether a suspect has lost to its parent's old build, and could be built again, while its parent could not.
func (svc *Service) lacksControl(e *Entry) bool {
	pair := e.Control.Pair
	return e.AwaitsPair() && pair.GetBuild() != "" && (pair.ControlBuild == "" || svc.Barred(pair.ControlBuild) != nil)
}

// beginSpoiling records that a commit's new build has failed on hosts on which its old one does well.
func (s *State) beginSpoiling(svc *Service, control Control) {
	if svc.Incident(api.Incident_KIND_BUILDS) != nil {
		return
	}
	reason := fmt.Sprintf("commit %s had passed, and a new build of it, made on %s, fails where the old one still works",
		fleet.Short(control.commit), control.Pair.Builder)
	if run := svc.standing(control.Pair.ControlBuild, svc.nextDigest, 0).Last; run != nil {
		reason += ": " + run.Reason
	}
	s.addIncident(svc, &api.Incident{Kind: api.Incident_KIND_BUILDS, SpoiltBuilds: true, Reason: reason, FailedOn: []string{control.Pair.Builder}})
}

// endSpoiling takes a build that has done well. If it was made since builds began to be spoilt, that is over, and the builds that have
// failed are made again, except for that of a suspect which has just lost to it.
func (s *State) endSpoiling(svc *Service, well, suspect string) {
	if !svc.buildsAreSpoilt() {
		return
	}
	if s.endIncident(svc, api.Incident_KIND_BUILDS, svc.registeredAt(well)); svc.buildsAreSpoilt() {
		return
	}
	failed := slices.DeleteFunc(slices.Clone(svc.line), func(e *Entry) bool {
		return e.Status != Failed || e.Seq <= svc.ShippedSeq || e.Build == suspect
	})
	for _, e := range failed {
		svc.startAfresh(svc.Commit(e.Seq))
	}
}

// buildsAreSpoilt reports whether an incident is going on that only a new build can end, by running well.
func (svc *Service) buildsAreSpoilt() bool {
	return svc.Incident(api.Incident_KIND_BUILDS).GetSpoiltBuilds() && len(svc.CanaryGroups) > 0
}

// IncidentBehind returns the incident that is going on and may be why an entry has failed, or nil.
func (svc *Service) IncidentBehind(e *Entry) *api.Incident {
	if incident := svc.Incident(e.test()); incident != nil || e.Status != Failed {
		return incident
	}
	if builds := svc.Incident(api.Incident_KIND_BUILDS); builds.GetSpoiltBuilds() || e.AwaitsPair() {
		return builds
	}
	return nil
}
