package state

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the rules for a release that operators have stopped, or turned away from, without a rollback.

// turnedAwayFrom returns those reasons, in words that do not change while the release waits.
func (svc *Service) turnedAwayFrom(stage int, release *api.Release) (reasons []string) {
	if release.Id == svc.StableIn(stage).GetId() {
		return nil
	}
	if fleet.HasOlderSecret(release.Run, svc.StableIn(stage).GetRun()) {
		reasons = append(reasons, "its settings cannot take the version of a secret that the stage has")
	}
	if svc.wentBackBefore(stage, release) {
		reasons = append(reasons, "an earlier stage has gone back from it")
	}
	if svc.correctedDuringSoak(stage, release) {
		reasons = append(reasons, "a setting that it brings was replaced before it had soaked")
	}
	// To thaw with nothing newer on its way is to ask for another try.
	if r := svc.abortedIn(stage, release); r != nil && (svc.codeSequence(svc.newestRelease()) > release.Sequence || svc.DueChanges() != nil) {
		reasons = append(reasons, fmt.Sprintf("its rollout %s was aborted", r.Id))
	}
	return reasons
}

func (svc *Service) abortedIn(stage int, release *api.Release) *api.Rollout {
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.Id == release.Rollout {
			break
		}
		if int(r.StageIndex) == stage && r.Release.Sequence == release.Sequence && r.Ending.GetCause() == api.Cause_CAUSE_ABORTED {
			return r
		}
	}
	return nil
}

// wentBackBefore reports whether a later success has returned to an earlier build, or to an earlier value of a setting that this release
// would bring to a stage. The release has then not soaked as a part of that one.
func (svc *Service) wentBackBefore(stage int, release *api.Release) bool {
	stable, good := svc.StableIn(stage), svc.Good()
	place := slices.IndexFunc(good, func(r *api.Release) bool { return r.Sequence == release.Sequence })
	if place < 0 || stable == nil {
		return false
	}
	var brought []string
	if !proto.Equal(stable.Run, release.Run) {
		brought = changedInFile(stable, release)
	}
	for _, later := range good[:place] {
		var replaced []string
		if len(brought) > 0 {
			replaced = slices.DeleteFunc(changedInFile(release, later), func(key string) bool { return !slices.Contains(brought, key) })
		}
		for _, earlier := range good[place+1:] {
			if later.Build == earlier.Build && later.Build != release.Build && release.Build != stable.Build {
				return true
			}
			if len(replaced) > 0 && !includes(changedInFile(earlier, later), replaced) {
				return true
			}
		}
	}
	return false
}

// correctedDuringSoak reports whether a later release has replaced, in the stage before, a value that a release would bring to this one.
// That value has then not soaked as a part of the later release.
func (svc *Service) correctedDuringSoak(stage int, release *api.Release) bool {
	waiting, stable := svc.Stages[stage].Waiting, svc.StableIn(stage)
	w := at(waiting, slices.IndexFunc(waiting, func(w *api.WaitingRelease) bool { return w.Release.Sequence == release.Sequence }))
	if w == nil || stable == nil || svc.Spec.Stages[stage].SoakMs == 0 || proto.Equal(stable.Run, release.Run) {
		return false
	}
	brought := changedInFile(stable, release)
	for _, later := range svc.goodIn(stage - 1) {
		if later.Sequence <= release.Sequence {
			break
		}
		r := svc.pastRotations(svc.Rollout(later.Rollout))
		if r.GetPrevious() == nil || r.Accepted.FleetMs >= svc.SoakEndsMs(stage, w) {
			continue
		}
		differing := changedInFile(release, later)
		for _, key := range changedInFile(r.Previous, r.Release) {
			if slices.Contains(brought, key) && slices.Contains(differing, key) {
				return true
			}
		}
	}
	return false
}

// PassesFreeze reports whether a release was shipped despite every reason for the present freeze, and so may go on through the stages.
func (svc *Service) PassesFreeze(r *api.Release) bool {
	return r != nil && r.Sequence == svc.DespiteFreezeSequence && r.Sequence != 0
}

// keepPauseOf freezes the service if a paused rollout has ended, and its release would go out again by itself.
func (svc *Service) keepPauseOf(r *api.Rollout) {
	if r.PausedBy != "" && (r.ChosenBecause != "" || r.SettingsOnly || r.Release.Commit != "") {
		svc.addFreeze("", fmt.Sprintf("rollout %s ended while it was paused by %s", r.Id, r.PausedBy))
	}
}

// pausedBySeveral reports whether more than one operator has paused a rollout.
func pausedBySeveral(r *api.Rollout) bool {
	operators := map[string]bool{}
	for pause := range strings.SplitSeq(r.PausedBy, "; and ") {
		if name, _, _ := strings.Cut(pause, ": "); !strings.Contains(name, " ") { // Otherwise it is the rest of a reason.
			operators[name] = true
		}
	}
	return len(operators) > 1
}

func changedInFile(from, to *api.Release) []string {
	return fleet.ChangedSettings(fleet.WithoutVersions(from.Run), fleet.WithoutVersions(to.Run))
}
