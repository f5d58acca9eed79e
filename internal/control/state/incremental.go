package state

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file says which jobs may reuse what earlier builds have made, and what follows when an audit shows that to have gone wrong.
// See journal/incremental-builds.md.

// limitReuse keeps what earlier builds have made away from the builds that a commit is blamed by. A revert needs two lost rounds in
// a row, so the last has done without the shared cache.
func (svc *Service) limitReuse(claim *api.ClaimCommitResponse, job judge.Job) {
	claim.WithoutSharedCache = job.Round.GetNumber() > 1
	isRetry := len(job.BuildFailures) > 0 || (job.Rebuilds > 0 && len(job.Lacks) == 0)
	asked := svc.Spec.Source.GetIncremental() != api.Source_INCREMENTAL_FALSE
	claim.MayBeIncremental = asked && svc.AuditFailure == "" && job.Round == nil && !job.IsProbe && !isRetry
}

// AuditJob returns the audit of the newest unconfirmed build that hosts run or may come to run, or nil.
func (svc *Service) AuditJob() *api.ClaimCommitResponse {
	for _, c := range slices.Backward(svc.Commits) {
		for _, r := range c.Results {
			isStable, waits := r.Build == svc.Stable().GetBuild(), r.Build == c.Build && c.Seq > svc.ShippedSeq && !c.Dropped
			if r.Incremental && (isStable || waits) {
				return svc.auditOf(c, r)
			}
		}
		if c.Id == svc.Stable().GetCommit() {
			break
		}
	}
	return nil
}

func (svc *Service) auditOf(c *api.Commit, r *api.BuildResult) *api.ClaimCommitResponse {
	audit := &api.ClaimCommitResponse{
		Service: svc.Spec, Commit: proto.CloneOf(c), Tree: &api.Tree{Commit: c.Id, Without: slices.Clone(r.Without)}, AuditOf: r.Build,
	}
	audit.Commit.Builder = r.Builder
	for _, id := range r.Without {
		if left := svc.CommitByID(id); left != nil {
			audit.LeaveOut = append(audit.LeaveOut, svc.Change(left))
		} else {
			return nil // The tree cannot be made again.
		}
	}
	return audit
}

func (s *State) finishAudit(svc *Service, cmd *api.Command, done *api.FinishCommitRequest) {
	if done = s.gatherAudit(svc, cmd.By, done); done == nil {
		return
	}
	for _, r := range svc.CommitByID(done.Commit).GetResults() {
		switch {
		case !r.Incremental || r.Build != done.AuditOf: // The report is late, or has been repeated.
		case done.AuditFailure == "":
			r.Incremental = false
		default:
			svc.AuditFailure = fmt.Sprintf("the incremental build %s of commit %s failed its audit: %s",
				fleet.Short(r.Build), fleet.Short(done.Commit), fleet.Line(done.AuditFailure, fleet.MaxTroubleBytes))
			s.record(cmd.By, "turned off the incremental builds of %s: %s", svc.Name(), svc.AuditFailure)
			s.replaceIncrementalBuilds(svc, cmd.Decided)
			return
		}
	}
}

// replaceIncrementalBuilds has every unconfirmed build made again, since they may all have the fault. That includes the stable one,
// whose commits go back in the queue, so that the train ships a clean build even if no further commit comes.
func (s *State) replaceIncrementalBuilds(svc *Service, decided *api.Stamp) {
	doubted := map[string]bool{}
	for _, c := range svc.Commits {
		for _, r := range c.Results {
			if r.Incremental {
				doubted[r.Build] = true
			}
		}
	}
	if r := svc.Running(); r != nil && !r.SettingsOnly && doubted[r.Release.Build] {
		s.endRolledBack(svc, decided, api.Cause_CAUSE_OVERTAKEN, svc.AuditFailure)
	}
	for _, r := range svc.Good() {
		if doubted[r.Build] {
			svc.UnauditedThrough = max(svc.UnauditedThrough, r.Sequence)
		}
	}
	if stable := svc.Stable(); doubted[stable.GetBuild()] {
		svc.unshipCommits(func(r *api.Release) bool { return r.Commit == stable.Commit })
	}
	for _, c := range svc.Commits {
		if c.ShippedIn == "" && slices.ContainsFunc(c.Results, (*api.BuildResult).GetIncremental) {
			c.Results = slices.DeleteFunc(c.Results, (*api.BuildResult).GetIncremental)
			svc.requeue(c)
		}
	}
}
