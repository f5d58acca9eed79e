package track

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file has the rules for a release that operators have stopped, or turned away from, without a rollback.

// turnedAwayFrom returns those reasons, in words that do not change while the release waits.
func (tr *Track) turnedAwayFrom(stage int, release *api.Release) (reasons []string) {
	if release.Id == tr.StableIn(stage).GetId() {
		return nil
	}
	if fleet.HasOlderSecret(release.Run, tr.StableIn(stage).GetRun()) {
		reasons = append(reasons, "its settings cannot take the version of a secret that the stage has")
	}
	if tr.wentBackBefore(stage, release) {
		reasons = append(reasons, "an earlier stage has gone back from it")
	}
	if tr.correctedDuringSoak(stage, release) {
		reasons = append(reasons, "a setting that it brings was replaced before it had soaked")
	}
	for _, r := range tr.Rollouts {
		if int(r.StageIndex) == stage && r.Release.Sequence == release.Sequence && r.Ending.GetAwaitsPerson() {
			reasons = append(reasons, fmt.Sprintf("its rollout %s was undecided", r.Id))
		}
	}
	// To thaw with nothing newer on its way is to ask for another try.
	if r := tr.AbortedIn(stage, release); r != nil && (tr.codeSequence(tr.newestRelease()) > release.Sequence || tr.DueChanges() != nil) {
		reasons = append(reasons, fmt.Sprintf("its rollout %s was aborted", r.Id))
	}
	return reasons
}

// AbortedIn returns the rollout in which an operator kept a release from entering a stage, or nil.
func (tr *Track) AbortedIn(stage int, release *api.Release) *api.Rollout {
	for _, r := range slices.Backward(tr.Rollouts) {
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
func (tr *Track) wentBackBefore(stage int, release *api.Release) bool {
	stable, good := tr.StableIn(stage), tr.Good()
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
			if len(replaced) > 0 && !lists.Includes(changedInFile(earlier, later), replaced) {
				return true
			}
		}
	}
	return false
}

// correctedDuringSoak reports whether a later release has replaced, in the stage before, a value that a release would bring to this one.
// That value has then not soaked as a part of the later release.
func (tr *Track) correctedDuringSoak(stage int, release *api.Release) bool {
	waiting, stable := tr.Stages[stage].Waiting, tr.StableIn(stage)
	w := lists.At(waiting, slices.IndexFunc(waiting, func(w *api.WaitingRelease) bool { return w.Release.Sequence == release.Sequence }))
	if w == nil || stable == nil || tr.Spec.Stages[stage].SoakMs == 0 || proto.Equal(stable.Run, release.Run) {
		return false
	}
	brought := changedInFile(stable, release)
	for _, later := range tr.GoodIn(stage - 1) {
		if later.Sequence <= release.Sequence {
			break
		}
		r := tr.pastRotations(tr.Rollout(later.Rollout))
		if r.GetPrevious() == nil || r.Accepted.FleetMs >= tr.SoakEndsMs(stage, w) {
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

// keepPauseOf freezes the service if a paused rollout has ended, and its release would go out again by itself.
func (tr Editor) keepPauseOf(r *api.Rollout) {
	if r.PausedBy != "" && !fleet.IsRestart(r) && (r.ChosenBecause != "" || r.SettingsOnly || r.Release.Commit != "") {
		tr.editBranch().AddFreeze("", fmt.Sprintf("rollout %s ended while it was paused by %s", r.Id, r.PausedBy))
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
