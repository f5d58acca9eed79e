package buildqueue

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// With source.processors, a claim is on the part of a job that is for one processor. See fleet.PartOfJob.

// wantedParts returns the ids under which a job is handed out.
func wantedParts(svc *state.Service, job string) []string {
	if svc.BuildsElsewhere() {
		return []string{job}
	}
	return slices.DeleteFunc(svc.PartsOf(job), func(part string) bool { return svc.DonePart(part) != nil })
}

// canBuild reports whether a builder can build a service for a processor. Any can if there is none.
func (q *Queue) canBuild(builder string, svc *state.Service, processor string) bool {
	return processor == "" || svc.Spec.Source.CrossCompile || q.state.Node(builder).GetProcessor() == processor
}

// mayTake reports whether a builder is able and willing to do a job.
func (q *Queue) mayTake(now time.Duration, builder string, j job) bool {
	_, processor := fleet.SplitJob(j.id)
	return q.canBuild(builder, j.svc, processor) && !q.backsOff(now, builder, j.svc)
}

// forPart narrows a claim to one part of its job.
func forPart(claim *api.ClaimCommitResponse, part string) *api.ClaimCommitResponse {
	claim.Job = part
	_, claim.Processor = fleet.SplitJob(part)
	return claim
}

// onOneTree gives a part of a probe the base that its other parts have, although newer trees may have passed since.
func (q *Queue) onOneTree(now time.Duration, svc *state.Service, claim *api.ClaimCommitResponse) *api.ClaimCommitResponse {
	if claim.Processor == "" || len(claim.Probe) == 0 {
		return claim
	}
	own := claimKey{svc.Name(), claim.Job}
	maps.DeleteFunc(q.probes, func(probe claimKey, _ *api.ClaimCommitResponse) bool { return !q.hasOtherPart(now, probe, own) })
	own.job, _ = fleet.SplitJob(own.job)
	if first := q.probes[own]; first != nil {
		claim.Tree, claim.Probe, claim.LeaveOut = first.Tree, first.Probe, first.LeaveOut
	}
	q.probes[own] = claim
	return claim
}

// hasOtherPart reports whether any part of a job, but for one, is done or being built.
func (q *Queue) hasOtherPart(now time.Duration, job, except claimKey) bool {
	svc, err := q.state.Service(job.service)
	return err == nil && slices.ContainsFunc(svc.PartsOf(job.job), func(part string) bool {
		return (claimKey{job.service, part}) != except && (svc.DonePart(part) != nil || q.holderOf(now, svc, part) != "")
	})
}

// These are a part of the two problems that processorProblem returns.
const NoBuilderFor, CannotShip = "no builder with the processor ", "the newest commit cannot ship, since "

// processorProblem says why a service's commits cannot ship for the processors of its builders or its hosts, or is empty.
func (q *Queue) processorProblem(now time.Duration, svc *state.Service) string {
	src := svc.Spec.Source
	for _, processor := range src.Processors {
		if src.BuildCommand != "" && !src.CrossCompile && now > max(q.lastCallOf[processor], q.termBegan)+builderSilence {
			return NoBuilderFor + processor + " is working: start one, or set source.cross_compile"
		}
	}
	if head := svc.Line().Head(); head != nil && head.Waits {
		if why := q.state.WrongProcessor(svc, head.Build, "list each in source.processors, or name one under `hosts`"); why != "" {
			return CannotShip + why
		}
	}
	return ""
}

// narrowAudit has an audit check one variant, if its build is a bundle. It reports false if the builder can make none that is due.
func (q *Queue) narrowAudit(builder string, svc *state.Service, audit *api.ClaimCommitResponse) bool {
	for _, part := range wantedParts(svc, state.AuditJobID(audit.AuditOf)) {
		if forPart(audit, part); q.canBuild(builder, svc, audit.Processor) {
			audit.AuditOf = svc.BuildFor(audit.AuditOf, audit.Processor)
			return audit.AuditOf != ""
		}
	}
	return false
}
