package state

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Builders do two things for the pin of a ref. One builds it, and all look for its change on the branch.

// AwaitsBuild reports whether a builder is to build a pin's ref.
func (svc *Service) AwaitsBuild(pin *api.Pin) bool {
	return pin.Ending == nil && pin.Build == "" && svc.Spec.Source.GetBuildCommand() != ""
}

// PinJobs returns the builds that pins are waiting for, oldest first. The commit of such a job is empty, since it is not the branch's.
func (svc *Service) PinJobs() (jobs []*api.ClaimCommitResponse) {
	for _, pin := range svc.Pins {
		if svc.AwaitsBuild(pin) {
			jobs = append(jobs, &api.ClaimCommitResponse{
				Service: svc.Spec, Commit: &api.Commit{}, Job: fleet.PinPrefix + pin.Id,
				Tree: &api.Tree{Ref: pin.Order.Ref},
			})
		}
	}
	return jobs
}

// finishPinJob takes the result of one, or of its part for one processor.
func (s *State) finishPinJob(svc *Service, builder string, part *api.FinishCommitRequest) error {
	pin := svc.Pin(fleet.PinOfJob(part.Job))
	if pin == nil || !svc.AwaitsBuild(pin) {
		return nil // The report is late, or has been repeated.
	}
	ofOtherCommit := func(other *api.FinishCommitRequest) bool { return other.RefCommit != part.RefCommit }
	if part.Failure == "" && slices.ContainsFunc(svc.partialJob(fleet.PinPrefix+pin.Id).GetReports(), ofOtherCommit) {
		s.endPin(svc, pin, "", api.PinEnding_CAUSE_NOT_STARTED, "the ref moved between the builds for two processors: pin it again")
		return nil
	}
	done, err := s.gatherParts(svc, builder, part)
	switch {
	case done == nil:
		return err
	case done.Failure != "":
		s.endPin(svc, pin, "", api.PinEnding_CAUSE_NOT_STARTED, done.Failure)
	case svc.Build(done.Build) == nil:
		return reject(NotFound, "build %s is not registered", fleet.Short(done.Build))
	case improperID(done.RefCommit) || improperID(done.Base):
		return reject(Invalid, "the build of a ref needs its commit and its base")
	default:
		pin.Build, pin.RefCommit, pin.Base = done.Build, done.RefCommit, &api.Tree{Commit: done.Base, Ref: pin.Order.Ref}
	}
	return nil
}

// CanaryFailures counts the runs on canaries that a pin's very build has failed since it last passed one. A merge may give the same bytes.
func (svc *Service) CanaryFailures(pin *api.Pin) int {
	return len(svc.standing(pin.Build, svc.nextDigest).Failures)
}

// UnmergedPins returns what builders need in order to look for the changes that the branch is not known to have.
func (svc *Service) UnmergedPins() (pins []*api.Pin) {
	for _, pin := range svc.Pins {
		if awaitsMerge(pin) {
			pins = append(pins, &api.Pin{Id: pin.Id, RefCommit: pin.RefCommit, Base: &api.Tree{Commit: pin.Base.Commit}, MergedAfter: pin.MergedAfter})
		}
	}
	return pins
}

func awaitsMerge(pin *api.Pin) bool {
	built := pin.Ending == nil && pin.Build != ""
	return built && pin.Order.UntilMerged && pin.MergedAs == ""
}

func (s *State) noteMergedPins(svc *Service, seen *api.ObserveCommitsRequest) {
	for _, pin := range svc.pinsWhere(awaitsMerge) {
		id := seen.MergedPins[pin.Id]
		stale := pin.MergedAfter != "" && svc.CommitByID(id).GetSeq() <= svc.CommitByID(pin.MergedAfter).GetSeq()
		if !improperID(id) && !stale {
			pin.MergedAs = id
			pin.MergedParts = svc.partsOfMerge(pin, seen.MergedInParts)
			s.recordRoutine(byTrain, "found the change of pin %s of %s in commit %s", pin.Id, svc.Name(), fleet.Short(id))
		}
	}
}

// partsOfMerge returns the reported parts of a pin's merge that are known. One that had been reverted by then has come again in another.
func (svc *Service) partsOfMerge(pin *api.Pin, reports []*api.Pin) (parts []string) {
	reported := at(reports, slices.IndexFunc(reports, func(report *api.Pin) bool { return report.Id == pin.Id })).GetMergedParts()
	for _, c := range svc.Commits {
		revert := svc.CommitByID(c.RevertedBy)
		cameAgain := revert != nil && revert.Seq <= svc.CommitByID(pin.MergedAs).GetSeq()
		if !cameAgain && !c.Dropped && slices.Contains(reported, c.Id) {
			parts = append(parts, c.Id)
		}
	}
	return parts
}

// commitsOfMerge returns the commits that together have a pin's change.
func commitsOfMerge(pin *api.Pin) []string { return append([]string{pin.MergedAs}, pin.MergedParts...) }

func leavesOutMergeOf(pin *api.Pin, without []string) bool {
	return slices.ContainsFunc(commitsOfMerge(pin), func(id string) bool { return slices.Contains(without, id) })
}

// forgetUndoneMerge has a pin wait again, if a revert or a force push has taken any of its change off the branch.
func (svc *Service) forgetUndoneMerge(pin *api.Pin) {
	revertedBy := ""
	for _, id := range commitsOfMerge(pin) {
		revertedBy = svc.newerCommit(revertedBy, svc.CommitByID(id).GetRevertedBy())
	}
	switch {
	case svc.CommitByID(pin.MergedAs).GetDropped():
		pin.MergedAs, pin.MergedParts, pin.MergedAfter = "", nil, ""
	case revertedBy != "":
		pin.MergedAs, pin.MergedParts, pin.MergedAfter = "", nil, revertedBy
	case svc.CommitByID(pin.MergedAfter).GetDropped():
		pin.MergedAfter = ""
	}
}

// hasChangeOf reports whether a release is one of the branch's, and has a pin's change. A commit that is not known is older than all that are.
func (svc *Service) hasChangeOf(pin *api.Pin, r *api.Release) bool {
	if ofBranch := r.GetCommit() != "" && r.Ref == ""; !ofBranch || pin.MergedAs == "" || leavesOutMergeOf(pin, r.Without) {
		return false
	}
	c := svc.CommitByID(pin.MergedAs)
	return c == nil || (c.Ignored && c.Seq <= svc.ShippedSeq) || svc.ContentsOf(r).Has(c)
}

// ChangeIsLive reports whether a pin's hosts would have its change without it.
func (svc *Service) ChangeIsLive(pin *api.Pin) bool {
	if pin.Opened == nil {
		return svc.hasChangeOf(pin, svc.StableIn(svc.lastStage()))
	}
	return !fleet.IsWholePin(pin) && svc.hasChangeOf(pin, svc.stableFor(pin))
}

// MergedReason is the reason for the ending of such a pin.
func MergedReason(pin *api.Pin) string {
	return fmt.Sprintf("the branch's own release has its change, from commit %s", fleet.Short(pin.MergedAs))
}
