package state

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// With source.processors, each job has a part for each processor, which a builder or a team's own CI does by itself. This file gathers
// their reports into the one that a single builder would have made, of a bundle. Nothing else sees a part.

// keptPartialJobs is well above the number of jobs that can be under way.
const keptPartialJobs = keptQueuedBuilds

// PartsOf returns the ids of the parts of a job. Without source.processors there is one, which is the job's own.
func (svc *Service) PartsOf(job string) (parts []string) {
	for _, processor := range svc.Spec.Source.GetProcessors() {
		parts = append(parts, fleet.PartOfJob(job, processor))
	}
	if parts == nil {
		return []string{job}
	}
	return parts
}

// DonePart returns the report of a part that is waiting for the rest of its job, or nil.
func (svc *Service) DonePart(part string) *api.FinishCommitRequest {
	job, _ := fleet.SplitJob(part)
	reports := svc.partialJob(job).GetReports()
	return at(reports, slices.IndexFunc(reports, func(r *api.FinishCommitRequest) bool { return r.Job == part }))
}

// WantsPart reports whether a part is one of its job's, and has yet to be done.
func (svc *Service) WantsPart(part string) bool {
	job, _ := fleet.SplitJob(part)
	if svc.BuildsElsewhere() { // The builder only pushes the trees.
		return part == job
	}
	return slices.Contains(svc.PartsOf(job), part) && svc.DonePart(part) == nil
}

// MissingProcessors returns those for which a job has yet to be built, if it has been for others.
func (svc *Service) MissingProcessors(job string) (missing []string) {
	for _, processor := range svc.Spec.Source.GetProcessors() {
		if len(svc.partialJob(job).GetReports()) > 0 && svc.DonePart(fleet.PartOfJob(job, processor)) == nil {
			missing = append(missing, processor)
		}
	}
	return missing
}

func (svc *Service) partialJob(job string) *api.PartialJob {
	return at(svc.PartialJobs, slices.IndexFunc(svc.PartialJobs, func(p *api.PartialJob) bool { return p.Job == job }))
}

func (svc *Service) forgetPartialJob(job string) {
	svc.PartialJobs = slices.DeleteFunc(svc.PartialJobs, func(p *api.PartialJob) bool { return p.Job == job })
}

// openPartialJob returns the record of an attempt at a job. It takes the place of that of any other attempt.
func (s *State) openPartialJob(svc *Service, commit, job string, attempt uint32) *api.PartialJob {
	if p := svc.partialJob(job); p != nil && p.Attempt == attempt {
		return p
	}
	svc.forgetPartialJob(job)
	p := &api.PartialJob{Commit: commit, Job: job, Attempt: attempt, Began: s.data.Now}
	svc.PartialJobs = newest(append(svc.PartialJobs, p), keptPartialJobs)
	return p
}

// forgetIdlePartialJobs drops those of an earlier attempt, and those that nothing has wanted for as long as a rollout could wait for a build.
func (s *State) forgetIdlePartialJobs(svc *Service) {
	svc.PartialJobs = slices.DeleteFunc(svc.PartialJobs, func(p *api.PartialJob) bool {
		c := svc.CommitByID(p.Commit)
		waits := c.GetSeq() > svc.ShippedSeq && !c.Dropped && len(p.Reports) > 0
		idle := !waits && s.now() > fleet.Millis(p.Began.FleetMs+svc.Spec.Source.GetBuildTimeoutMs())+fleet.MaxDeadline
		return idle || (p.Attempt > 0 && p.Attempt <= c.GetRebuilds())
	})
}

// forgetPartsOfOtherRecipe keeps a bundle from having variants that were built in different ways.
func (svc *Service) forgetPartsOfOtherRecipe(next *api.Source) {
	old := svc.Spec.Source
	if old.GetBuildCommand() != next.GetBuildCommand() || old.GetOutput() != next.GetOutput() || !slices.Equal(old.GetProcessors(), next.GetProcessors()) {
		svc.PartialJobs = nil
	}
}

// buildForNewProcessors sends the waiting commits back to the builders whose builds lack one of a new source's processors.
func (svc *Service) buildForNewProcessors(next *api.Source) {
	for _, e := range svc.line {
		has := fleet.ProcessorsOf(svc.Build(buildOf(e.Commit)))
		lacksOne := len(has) > 0 && !fleet.Includes(has, next.GetProcessors())
		if lacksOne && e.Waits && !e.OnTrial && e.Bar == nil && e.Seq > svc.Running().GetToSeq() {
			e.Results = nil
			svc.requeue(e.Commit)
		}
	}
}

// noteStoring lets hosts fetch a commit's build while it is being stored. A bundle has its id once the last variant is registered.
func (s *State) noteStoring(svc *Service, c *api.Commit, by string, req *api.RegisterBuildRequest) {
	if req.VariantFor == "" {
		c.Storing = req.Build
		return
	}
	e := svc.line.Entry(c)
	if e == nil || e.OnTrial { // The builds may be those of a round.
		return
	}
	p := s.openPartialJob(svc, c.Id, e.Job().ID(), req.Attempt)
	p.Storing = slices.DeleteFunc(p.Storing, func(v *api.Variant) bool { return v.Processor == req.VariantFor })
	if slices.Contains(svc.Spec.Source.GetProcessors(), req.VariantFor) {
		p.Storing = append(p.Storing, &api.Variant{Processor: req.VariantFor, Build: req.Build})
	}
	if len(p.Storing) > 0 && len(p.Storing) == len(svc.Spec.Source.Processors) {
		c.Storing, _ = s.registerBundle(svc, by, p.Storing) // If one has been forgotten, hosts fetch the bundle a little later.
	}
}

// gatherParts takes a builder's report. It returns the report of the whole job, or nil while other parts are missing. A failure ends the
// job at once, unless it is a round's, whose control must be known too.
func (s *State) gatherParts(svc *Service, builder string, part *api.FinishCommitRequest) (*api.FinishCommitRequest, error) {
	job, processor := fleet.SplitJob(part.Job)
	_, ofRound := judge.CommitOf(job)
	switch {
	case processor == "" && len(svc.Spec.Source.GetProcessors()) == 0:
		return part, nil
	case !svc.WantsPart(part.Job) || part.Attempt < svc.partialJob(job).GetAttempt():
		return nil, nil // The report is late or repeated, or source.processors has changed.
	}
	for _, build := range []string{part.Build, part.ControlBuild} {
		if _, err := svc.checkVariants([]*api.Variant{{Processor: processor, Build: build}}); build != "" && err != nil {
			return nil, err
		}
	}
	part = proto.CloneOf(part)
	part.Failure = fleet.Clip(fleet.Suffix("for "+processor+", ", part.Failure), maxFailureBytes)
	part.ControlFailure = fleet.Clip(fleet.Suffix("for "+processor+", ", part.ControlFailure), maxFailureBytes)
	if part.Build == "" && !ofRound {
		svc.forgetPartialJob(job)
		part.Job = job
		return part, nil
	}
	return s.addPart(svc, builder, part), nil
}

// addPart returns the report of the whole job if this was its last part, and otherwise nil. The part's builds have been checked.
func (s *State) addPart(svc *Service, by string, part *api.FinishCommitRequest) *api.FinishCommitRequest {
	job, _ := fleet.SplitJob(part.Job)
	p := s.openPartialJob(svc, part.Commit, job, part.Attempt)
	ofOtherTree := func(r *api.FinishCommitRequest) bool { // A new leader may have given a probe another base.
		return r.Base != part.Base || !slices.Equal(r.Without, part.Without) || !slices.Equal(r.With, part.With)
	}
	if p.Reports = append(slices.DeleteFunc(p.Reports, ofOtherTree), part); len(p.Reports) < len(svc.Spec.Source.Processors) {
		return nil
	}
	whole := proto.CloneOf(part)
	whole.Job = job
	for _, r := range p.Reports {
		whole.Failure, whole.ControlFailure = cmp.Or(whole.Failure, r.Failure), cmp.Or(whole.ControlFailure, r.ControlFailure)
		whole.TookMs, whole.BuiltFrom = max(whole.TookMs, r.TookMs), cmp.Or(whole.BuiltFrom, r.BuiltFrom)
		whole.Incremental, whole.Conflicts = whole.Incremental || r.Incremental, whole.Conflicts || r.Conflicts
	}
	whole.Build = s.bundleOfParts(svc, by, p.Reports, (*api.FinishCommitRequest).GetBuild)
	whole.ControlBuild = s.bundleOfParts(svc, by, p.Reports, (*api.FinishCommitRequest).GetControlBuild)
	svc.forgetPartialJob(job)
	return whole
}

// bundleOfParts returns the bundle of one build from each report, or is empty if any has none.
func (s *State) bundleOfParts(svc *Service, by string, reports []*api.FinishCommitRequest, buildOf func(*api.FinishCommitRequest) string) string {
	var variants []*api.Variant
	for _, r := range reports {
		_, processor := fleet.SplitJob(r.Job)
		variants = append(variants, &api.Variant{Processor: processor, Build: buildOf(r)})
	}
	id, _ := s.registerBundle(svc, by, variants)
	return id
}

// publishVariants takes what a team's own CI has built for some of the processors.
func (s *State) publishVariants(svc *Service, by string, req *api.PublishRequest) error {
	variants, err := svc.checkVariants(req.Variants)
	if err != nil {
		return err
	} else if req.Build != "" || req.Failure != "" {
		return reject(Invalid, "give only one of the build, its variants and the failure")
	}
	for _, v := range variants {
		if !slices.Contains(svc.Spec.Source.GetProcessors(), v.Processor) {
			return reject(Invalid, "source.processors of %s does not have %s: list there each processor that CI builds for", svc.Name(), v.Processor)
		}
	}
	var commit, has string
	if pushed := svc.PushedJob(req.Commit).GetReport().GetPushed(); pushed != nil {
		commit = pushed[indexOfPrefix(pushed, req.Commit)]
	} else {
		for _, v := range variants {
			c, err := s.commitToPublish(svc, req.Commit, v.Build)
			if err != nil {
				return err
			}
			commit, has = c.Id, svc.publishedFor(c)
		}
	}
	if !slices.ContainsFunc(variants, func(v *api.Variant) bool { return svc.BuildFor(has, v.Processor) != v.Build }) {
		return nil
	}
	for _, v := range svc.Build(has).GetVariants() { // Only a lost variant has to be published again.
		if fleet.VariantFor(variants, v.Processor) == nil && held(svc.Build(v.Build)) && slices.Contains(svc.Spec.Source.Processors, v.Processor) {
			variants = slices.Insert(variants, 0, v)
		}
	}
	for _, v := range variants {
		if p := svc.partialJob(commit); p != nil {
			p.Reports = slices.DeleteFunc(p.Reports, func(r *api.FinishCommitRequest) bool { return r.Job == fleet.PartOfJob(commit, v.Processor) })
		}
	}
	var names []string
	for _, v := range variants {
		if whole := s.addPart(svc, by, &api.FinishCommitRequest{Commit: commit, Job: fleet.PartOfJob(commit, v.Processor), Build: v.Build}); whole != nil {
			return s.publish(svc, by, &api.PublishRequest{Commit: commit, Build: whole.Build})
		}
		names = append(names, v.Processor+" build "+fleet.Short(v.Build))
	}
	s.recordRoutine(by, "published the %s for commit %s of %s", strings.Join(names, " and the "), fleet.Short(commit), svc.Name())
	return nil
}

const auditPrefix = "audit-"

// AuditJobID names the audit of a build, so that it can have parts.
func AuditJobID(build string) string { return auditPrefix + build }

// gatherAudit is gatherParts for an audit, which a bundle passes once each of its variants has.
func (s *State) gatherAudit(svc *Service, builder string, part *api.FinishCommitRequest) *api.FinishCommitRequest {
	job, processor := fleet.SplitJob(part.Job)
	if processor == "" {
		return part
	}
	part = proto.CloneOf(part)
	part.AuditOf, part.AuditFailure = strings.TrimPrefix(job, auditPrefix), fleet.Suffix("for "+processor+", ", part.AuditFailure)
	switch {
	case part.AuditFailure != "":
		return part
	case !svc.WantsPart(part.Job):
		return nil
	}
	return s.addPart(svc, builder, part)
}
