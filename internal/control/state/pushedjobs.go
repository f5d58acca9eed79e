package state

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Where a team's own CI builds, a builder does a job by pushing its trees as branches, and the job ends when CI has published their builds.
// A CI that ignores those branches would leave the train waiting for ever. So nothing is held until it has built one: the tree of a
// commit that has failed, which nobody waits for.

// keptPushedJobs is how many jobs CI may still answer.
const keptPushedJobs = 100

// CanAskForBuilds reports whether a tree or a round that is wanted will be built.
func (svc *Service) CanAskForBuilds() bool { return !svc.BuildsElsewhere() || svc.CiBuildsTrees }

// MayHold reports whether trains may leave commits out.
func (svc *Service) MayHold() bool {
	return fleet.HoldsCommits(svc.Spec.Source) && svc.CanAskForBuilds()
}

// PushedJob returns the job for which a commit was pushed whose id starts with prefix, or nil.
func (svc *Service) PushedJob(prefix string) *api.PushedJob {
	return at(svc.PushedJobs, slices.IndexFunc(svc.PushedJobs, func(job *api.PushedJob) bool { return indexOfPrefix(job.Report.Pushed, prefix) >= 0 }))
}

func indexOfPrefix(ids []string, prefix string) int {
	const shortestID = 7 // as git abbreviates
	return slices.IndexFunc(ids, func(id string) bool { return len(prefix) >= shortestID && strings.HasPrefix(id, prefix) })
}

// AwaitsCI returns the fleet time until which CI's results for a job are waited for, or zero if they are not.
func (svc *Service) AwaitsCI(job string) time.Duration {
	if pushed := svc.awaitedJob(job); pushed != nil {
		return fleet.Millis(pushed.At.FleetMs + svc.Spec.Source.GetBuildTimeoutMs())
	}
	return 0
}

func (svc *Service) awaitedJob(id string) *api.PushedJob {
	return at(svc.PushedJobs, slices.IndexFunc(svc.PushedJobs, func(job *api.PushedJob) bool { return job.Report.Job == id && len(job.Awaited) > 0 }))
}

// mayTestCI reports whether an entry's tree should be pushed, to see whether CI builds it.
func (svc *Service) mayTestCI(e *judge.Entry) bool {
	beginsAFault := e.Failing() && e.Waits && e.Fault == nil
	return beginsAFault && fleet.MayPush(svc.Spec.Source) &&
		!slices.ContainsFunc(svc.PushedJobs, func(job *api.PushedJob) bool { return job.Report.Commit == e.Id })
}

// worthABranch reports whether CI should be asked for an entry's tree. It builds the branch's own commits unasked, if not all of them.
func (svc *Service) worthABranch(e *judge.Entry) bool {
	return e.Urgency == judge.Blocking || len(e.Lacks) > 0 && e == svc.line.Head()
}

// takePushedJob records a builder's report. If CI has let the same job's time run out, and has answered no later one, it builds no trees.
func (s *State) takePushedJob(svc *Service, report *api.FinishCommitRequest) error {
	if len(report.Pushed) > 2 || slices.ContainsFunc(report.Pushed, improperID) {
		return reject(Invalid, "give the ids of one or two commits")
	}
	if old := svc.awaitedJob(report.Job); old != nil {
		answered := func(job *api.PushedJob) bool { return job.Report.Build != "" || job.Report.Failure != "" }
		if s.now() >= svc.AwaitsCI(report.Job) && !slices.ContainsFunc(svc.PushedJobs[slices.Index(svc.PushedJobs, old):], answered) {
			svc.CiBuildsTrees = false
		}
		old.Awaited = nil
	}
	svc.PushedJobs = newest(append(svc.PushedJobs, &api.PushedJob{Report: report, At: s.data.Now, Awaited: slices.Clone(report.Pushed)}), keptPushedJobs)
	return nil
}

// publishForTree takes CI's result for a pushed commit. The first one counts.
func (s *State) publishForTree(svc *Service, by string, req *api.PublishRequest) error {
	job := svc.PushedJob(req.Commit)
	i, report := indexOfPrefix(job.Awaited, req.Commit), job.Report
	if svc.CiBuildsTrees = fleet.MayPush(svc.Spec.Source); i < 0 {
		return nil
	}
	if failure := fleet.Clip(req.Failure, maxFailureBytes); job.Awaited[i] == report.Pushed[0] {
		report.Build, report.Failure = req.Build, failure
	} else {
		report.ControlBuild, report.ControlFailure = req.Build, failure
	}
	s.recordRoutine(by, "published the result of %s, a tree for commit %s of %s", fleet.Short(job.Awaited[i]), fleet.Short(report.Commit), svc.Name())
	if job.Awaited = slices.Delete(job.Awaited, i, i+1); len(job.Awaited) == 0 {
		report.TookMs = s.data.Now.FleetMs - job.At.FleetMs
		_ = s.finishJob(svc, by, proto.CloneOf(report)) // If its commit or its other build has been forgotten, the job is done again.
	}
	return nil
}
