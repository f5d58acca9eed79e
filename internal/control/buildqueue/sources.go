package buildqueue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// builderSilence is longer than a working builder ever goes without asking for a commit or extending a claim.
	builderSilence      = 15 * time.Second
	maxSourceErrorBytes = 300
)

// A sourceError is a builder's report that it cannot fetch a service's branch. It is shown to people, and decides nothing.
type sourceError struct {
	builder string
	message string // empty if the builder can fetch the branch
	at      time.Duration
}

// setbacks is what a builder last said about the builds and the reverts that it has let go, by service, and when.
type setbacks struct {
	builds, reverts map[string]*api.Setback
	at              time.Duration
}

// backsOff reports whether a builder has asked to be given none of a service's commits for now.
func (q *Queue) backsOff(now time.Duration, builder string, svc *state.Service) bool {
	said := q.setbacks[builder]
	return now < said.at+fleet.Millis(said.builds[svc.Name()].GetBackoffMs())
}

// NoteBranches takes what a builder says about each service's branch: when it last read it, or why it cannot.
func (q *Queue) NoteBranches(at *api.Stamp, builder string, report *api.ClaimCommitRequest) {
	now := fleet.Millis(at.FleetMs)
	maps.DeleteFunc(q.setbacks, func(_ string, old setbacks) bool { return now > old.at+builderSilence })
	q.jobsOf[builder] = int(report.Jobs)
	q.setbacks[builder] = setbacks{report.Setbacks, report.RevertSetbacks, now}
	q.reads.note(now, builder, report, q.exists)

	// One builder's error stays until that builder clears it or falls silent. Otherwise the status would alternate
	// between the builders' reports.
	maps.DeleteFunc(q.sourceErrors, func(_ string, old sourceError) bool { return old.builder == builder || now > old.at+builderSilence })
	for service, why := range report.Unreadable {
		if q.sourceErrors[service].message == "" && q.exists(service) {
			q.sourceErrors[service] = sourceError{builder, fleet.Line(why, maxSourceErrorBytes), now}
		}
	}
}

func (q *Queue) exists(service string) bool {
	_, err := q.state.Service(service)
	return err == nil
}

// ReadList returns the list of services that a builder need not name again, or zero.
func (q *Queue) ReadList(builder string) uint64 { return q.reads.lists[builder].id }

// BranchReadMsAgo returns how long ago the service's head was last known to be the tip of its branch, or nil if it has not been.
func (q *Queue) BranchReadMsAgo(at *api.Stamp, svc *state.Service) *int64 {
	if read, ok := q.reads.of(svc.Name()); ok {
		return new(at.FleetMs - read.Milliseconds())
	}
	return nil
}

// NoBuilder is the problem of every service with a source, while no builder calls the leader.
const NoBuilder = "no builder is working, so no commit is seen or built: start `fleetwave builder`"

// SourceProblem says why a service's new commits may be going unnoticed or unbuilt, or is empty. Without it, such a service would
// look just like one whose branch is quiet.
func (q *Queue) SourceProblem(now time.Duration, svc *state.Service) string {
	switch e := q.sourceErrors[svc.Name()]; {
	case svc.Spec.GetSource() == nil || svc.Deleted:
		return ""
	case now > max(q.lastCall, q.termBegan)+builderSilence:
		return NoBuilder
	case svc.ExplainWaitingTip() != "":
		return svc.ExplainWaitingTip()
	case q.cannotFollow(now, svc):
		return fmt.Sprintf("%s cannot follow the branch, so check the service's source and that builder's access: %s",
			e.builder, e.message)
	}
	return cmp.Or(q.WhyUnbuilt(now, svc, nil), q.WhyUnreverted(now, svc, nil), whyIgnored(svc))
}

func whyIgnored(svc *state.Service) string {
	if svc.AbsentPath() == "" {
		return ""
	}
	return fmt.Sprintf("the newest commit is ignored, and source.paths names %q, which the branch lacks: correct that entry, or remove it", svc.AbsentPath())
}

// These are a part of every problem that WhyUnbuilt and WhyUnreverted return.
const CannotBuild, CannotRevert = " cannot build commit ", " cannot revert commit "

// WhyUnbuilt says why a builder keeps letting go of a commit that still needs a build, or is empty. With nil, any commit will do.
func (q *Queue) WhyUnbuilt(now time.Duration, svc *state.Service, only *api.Commit) string {
	wanted := func(c *api.Commit) bool {
		return svc.MayBuild(c) || slices.ContainsFunc(svc.Line().Entry(c).RoundJobs(), svc.NeedsBuilder)
	}
	return q.explainSetback(now, svc, only, CannotBuild, wanted, func(said setbacks) *api.Setback { return said.builds[svc.Name()] })
}

// WhyUnreverted is like WhyUnbuilt, for a culprit that is still to be reverted.
func (q *Queue) WhyUnreverted(now time.Duration, svc *state.Service, only *api.Commit) string {
	wanted := func(c *api.Commit) bool { return svc.RevertPending(c) && !svc.ProposalIsCurrent(c) }
	return q.explainSetback(now, svc, only, CannotRevert, wanted, func(said setbacks) *api.Setback { return said.reverts[svc.Name()] })
}

func (q *Queue) explainSetback(
	now time.Duration, svc *state.Service, only *api.Commit, cannot string, wanted func(*api.Commit) bool, pick func(setbacks) *api.Setback,
) string {
	var troubled []string
	for builder, said := range q.setbacks {
		if pick(said).GetCount() >= 2 && now <= said.at+builderSilence {
			troubled = append(troubled, builder)
		}
	}
	slices.Sort(troubled)
	for _, builder := range troubled {
		last := pick(q.setbacks[builder])
		if c := svc.CommitByID(last.Commit); c != nil && wanted(c) && cmp.Or(only, c).Id == c.Id {
			return builder + cannot + fleet.Short(c.Id) + ": " + fleet.Line(last.Reason, maxSourceErrorBytes)
		}
	}
	return ""
}

// BranchUnreadable reports whether a builder's last try to read the service's branch is recent, and has failed.
func (q *Queue) BranchUnreadable(at *api.Stamp, svc *state.Service) bool {
	return q.cannotFollow(fleet.Millis(at.FleetMs), svc)
}

func (q *Queue) cannotFollow(now time.Duration, svc *state.Service) bool {
	e := q.sourceErrors[svc.Name()]
	return e.message != "" && now <= e.at+builderSilence
}
